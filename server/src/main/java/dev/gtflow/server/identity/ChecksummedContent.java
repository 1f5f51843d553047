package dev.gtflow.server.identity;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/** The layout of a small file: a CRC32C of the rest, the format version, a record, and padding. */
final class ChecksummedContent {
  private ChecksummedContent() {}

  /** {@code paddedSize} maps the size that the content needs to the size of the file. */
  static <T> Bytes encodeContent(int version, Class<T> type, T value, IntUnaryOperator paddedSize) {
    WireWriter writer = new WireWriter();
    writer.writeFixedInt(0);
    writer.writeVarInt(version);
    WireFormat.of(type).write(writer, value);
    writer.writeRaw(
        Bytes.wrap(new byte[paddedSize.applyAsInt(writer.getSize()) - writer.getSize()]));
    writer.setInt(0, computeChecksum(writer.toBytes()));
    return writer.toBytes();
  }

  /** Returns a reader at the format version, or empty if the file is missing or corrupt. */
  static Optional<WireReader> readContent(Disk disk, String path) {
    Bytes content;
    try {
      content = disk.readFile(path).orElse(Bytes.EMPTY);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + path + ": " + e.getMessage(), e);
    }
    WireReader reader = new WireReader(content);
    boolean isIntact =
        content.length() > Integer.BYTES && reader.readFixedInt() == computeChecksum(content);
    return isIntact ? Optional.of(reader) : Optional.empty();
  }

  private static int computeChecksum(Bytes content) {
    return content.slice(Integer.BYTES, content.length() - Integer.BYTES).computeChecksum();
  }
}
