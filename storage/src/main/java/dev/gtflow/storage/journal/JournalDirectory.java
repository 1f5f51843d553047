package dev.gtflow.storage.journal;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one journal, named by their identifiers. Every method blocks. */
record JournalDirectory(Disk disk, String path) {
  private static final Logger LOG = LoggerFactory.getLogger(JournalDirectory.class);

  String getFilePath(long fileId) {
    return path + "/" + HexFormat.of().toHexDigits(fileId) + ".journal";
  }

  /** Returns the identifiers in ascending order. */
  List<Long> listFileIds() throws IOException {
    return disk.list(path).stream()
        .filter(name -> name.matches("[0-9a-f]{16}\\.journal"))
        .map(name -> HexFormat.fromHexDigitsToLong(name, 0, 16))
        .toList();
  }

  /** Returns the shards' data, unverified. What cannot be read is zeros, and fails its checksum. */
  List<Bytes> readShards(List<StoredShard> shards) {
    List<Bytes> result =
        shards.stream().map(shard -> Bytes.wrap(new byte[shard.header().length()])).toList();
    int index = 0;
    while (index < shards.size()) {
      long fileId = shards.get(index).fileId();
      try (DiskFile file = disk.open(getFilePath(fileId))) {
        for (; index < shards.size() && shards.get(index).fileId() == fileId; index++) {
          file.read(shards.get(index).offset(), result.get(index).asByteBuffer());
        }
      } catch (IOException e) {
        LOG.warn("cannot read {}: {}", getFilePath(fileId), e.toString());
        index++;
      }
    }
    return result;
  }
}
