package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import dev.gtflow.protocol.wire.Bytes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of one journal, named by their identifiers. Every method blocks. */
record JournalDirectory(Disk disk, String path) {
  private static final Logger LOG = LoggerFactory.getLogger(JournalDirectory.class);

  static JournalDirectory ofKind(Disk disk, LogId.Kind kind) {
    return new JournalDirectory(disk, "journal/" + kind.name().toLowerCase(Locale.ROOT));
  }

  String getFilePath(long fileId) {
    return path + "/" + HexFormat.of().toHexDigits(fileId) + ".journal";
  }

  DiskFile openFile(long fileId) throws IOException {
    return disk.openExisting(getFilePath(fileId));
  }

  ExtentDirectory getExtents() {
    return new ExtentDirectory(disk, path + "-extents");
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
    return readShards(shards, () -> false);
  }

  /** Like {@link #readShards(List)}, but ends after the first shard at which {@code isOverdue}. */
  List<Optional<Bytes>> readShards(List<StoredShard> shards, BooleanSupplier isOverdue) {
    List<Optional<Bytes>> result = new ArrayList<>();
    BooleanSupplier hasNext =
        () -> result.size() < shards.size() && (result.isEmpty() || !isOverdue.getAsBoolean());
    while (hasNext.getAsBoolean()) {
      long fileId = shards.get(result.size()).fileId();
      try (DiskFile file = openFile(fileId)) {
        while (hasNext.getAsBoolean() && shards.get(result.size()).fileId() == fileId) {
          result.add(Optional.of(shards.get(result.size()).readData(file::readBytes)));
        }
      } catch (IOException e) {
        LOG.debug("cannot read {}: {}", getFilePath(fileId), e.toString());
        result.add(Optional.empty());
      }
    }
    return result.subList(0, Math.min(result.size(), shards.size()));
  }

  /** Syncs a file that a killed process may have left in the page cache only. */
  void syncFile(long fileId) throws IOException {
    try (DiskFile file = openFile(fileId)) {
      file.sync();
    }
  }

  /** After a failed sync Linux marks the pages clean, so another sync alone would write nothing. */
  void rewriteBatch(StoredBatch batch) throws IOException {
    try (DiskFile file = disk.open(getFilePath(batch.header().fileId()))) {
      Bytes content;
      try {
        content = file.readBytes(batch.offset(), batch.header().batchLength());
      } catch (IOException e) {
        LOG.debug("the last batch is unreadable, and so not in the page cache", e);
        return;
      }
      file.write(batch.offset(), content.asByteBuffer());
      file.sync();
    }
  }

  void deleteFilesExcept(Set<Long> usedFileIds) throws IOException {
    for (long fileId : listFileIds()) {
      if (!usedFileIds.contains(fileId)) {
        disk.delete(getFilePath(fileId));
      }
    }
  }
}
