package dev.gtflow.client.backup;

import dev.gtflow.protocol.backup.JobCut;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.FormatVersions;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireFormat;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;
import java.util.Map;

/** One backup: a cut, and for each of its logs the consecutive chunks that cover its range. */
public record BackupManifest(String id, JobCut cut, Map<LogId, List<Chunk>> chunksByLog) {
  /** An object that holds consecutive entries. Its name starts with the SHA-256 of its content. */
  public record Chunk(
      long firstIndex, long endIndex, int lastEntryChecksum, String objectName, int sizeBytes) {}

  public List<Chunk> listChunks() {
    return chunksByLog.values().stream().flatMap(List::stream).toList();
  }

  public long computeSizeBytes() {
    return listChunks().stream().mapToLong(Chunk::sizeBytes).sum();
  }

  /** Returns a checksum, the format level and the manifest. */
  public Bytes encode() {
    WireWriter body = new WireWriter();
    // Only level 4 has the layouts of task groups.
    body.writeVarInt(FormatLevel.V4);
    WireFormat.of(BackupManifest.class).write(body, this, FormatLevel.V4);
    WireWriter file = new WireWriter();
    file.writeFixedInt(body.toBytes().computeChecksum());
    file.writeRaw(body.toBytes());
    return file.toBytes();
  }

  static BackupManifest decode(Bytes content) {
    WireReader file = new WireReader(content);
    int checksum = file.readFixedInt();
    Bytes body = file.readRaw(file.getRemaining());
    if (body.computeChecksum() != checksum) {
      throw new MalformedDataException("it does not match its checksum");
    }
    WireReader reader = new WireReader(body);
    int level = reader.readVarInt();
    FormatVersions.requireVersion("a backup", level, FormatLevel.V2, FormatLevel.CURRENT);
    return WireFormat.of(BackupManifest.class).read(reader, level);
  }
}
