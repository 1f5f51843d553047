package dev.gtflow.storage.journal;

import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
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

  /**
   * Returns each shard's data, unverified, or empty if reading failed. That failure may be
   * transient, as when file descriptors are exhausted, so it says nothing about the stored bytes.
   */
  List<Optional<Bytes>> readShards(List<StoredShard> shards) {
    List<Optional<Bytes>> result = new ArrayList<>();
    while (result.size() < shards.size()) {
      long fileId = shards.get(result.size()).fileId();
      try (DiskFile file = disk.open(getFilePath(fileId))) {
        while (result.size() < shards.size() && shards.get(result.size()).fileId() == fileId) {
          StoredShard shard = shards.get(result.size());
          Bytes data = Bytes.wrap(new byte[shard.header().length()]);
          file.read(shard.offset(), data.asByteBuffer());
          result.add(Optional.of(data));
        }
      } catch (IOException e) {
        LOG.warn("cannot read {}: {}", getFilePath(fileId), e.toString());
        result.add(Optional.empty());
      }
    }
    return result.subList(0, shards.size());
  }
}
