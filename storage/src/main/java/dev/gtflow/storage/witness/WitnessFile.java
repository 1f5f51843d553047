package dev.gtflow.storage.witness;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;

/** The persisted positions of this server and its peers, and this server's last known witnesses. */
record WitnessFile(String nodeId, List<ServerPosition> positions, WitnessSet witnesses) {
  private static final String PATH = "journal/positions";
  private static final int FORMAT_VERSION = 1;

  /** Returns the content, or empty if the file is missing or corrupt. */
  static Optional<WitnessFile> readFrom(Disk disk, String expectedNodeId) {
    Bytes content;
    try {
      content = disk.readFile(PATH).orElse(Bytes.EMPTY);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + PATH, e);
    }
    WireReader reader = new WireReader(content);
    if (content.length() <= Integer.BYTES || reader.readInt() != computeChecksum(content)) {
      return Optional.empty();
    }
    int version = reader.readVarInt();
    FormatVersions.requireVersion(PATH, version, FORMAT_VERSION);
    WitnessFile file = WireFormat.of(WitnessFile.class).read(reader);
    if (!file.nodeId().equals(expectedNodeId)) {
      throw new IllegalStateException(
          "the data directory belongs to server \"%s\", not \"%s\"; use this server's own or an empty one"
              .formatted(file.nodeId(), expectedNodeId));
    }
    return Optional.of(file);
  }

  void writeTo(Disk disk) throws IOException {
    WireWriter writer = new WireWriter();
    writer.writeInt(0);
    writer.writeVarInt(FORMAT_VERSION);
    WireFormat.of(WitnessFile.class).write(writer, this);
    writer.setInt(0, computeChecksum(writer.toBytes()));
    disk.replaceFile(PATH, writer.toBytes());
  }

  private static int computeChecksum(Bytes content) {
    return content.slice(Integer.BYTES, content.length() - Integer.BYTES).computeChecksum();
  }
}
