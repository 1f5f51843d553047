package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import dev.gtflow.protocol.env.Disk;
import dev.gtflow.protocol.env.DiskFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The extents of one journal. A shard's path follows from its identity. Every method blocks. */
record ExtentDirectory(Disk disk, String path) {
  private static final Logger LOG = LoggerFactory.getLogger(ExtentDirectory.class);
  private static final String SUFFIX = ".extent";
  private static final String COMPACTION_FILE_NAME = "compaction.tmp";
  private static final int MIN_GARBAGE_BYTES = 1 << 20;
  private static final int COPY_BYTES = 4 << 20;

  List<ExtentGroup> listGroups() throws IOException {
    return disk.listDirectories(path).stream()
        .flatMap(name -> ExtentGroup.parseName(name).stream())
        .toList();
  }

  boolean hasShard(SegmentId segment, long index) {
    return !listIndexes(segment, new IndexRange(index, index + 1), shardIndex -> true).isEmpty();
  }

  /**
   * Returns the entries within {@code range} whose slot is valid and has an accepted shard index.
   */
  IndexRanges listIndexes(SegmentId segment, IndexRange range, IntPredicate isAccepted) {
    IndexRanges indexes = new IndexRanges();
    for (long start = range.start();
        start < range.end();
        start = ExtentFile.getRange(start).end()) {
      try (ExtentFile extent = openExtent(segment, start)) {
        extent.loadTable();
        long end = Math.min(range.end(), ExtentFile.getRange(start).end());
        long runStart = start;
        for (long index = start; index < end; index++) {
          ExtentFile.Slot slot = extent.findSlot(index);
          if (slot == null || !isAccepted.test(slot.shardIndex())) {
            indexes.addRange(runStart, index);
            runStart = index + 1;
          }
        }
        indexes.addRange(runStart, end);
      } catch (IOException e) {
        LOG.debug("no shards are listed for {}: {}", getFilePath(segment, start), e.toString());
      }
    }
    return indexes;
  }

  /**
   * Reads about {@code maxBytes} of the shards within {@code range} from the extent of its first
   * entry. A shard that was never stored is omitted, and an unreadable one is empty.
   */
  NavigableMap<Long, Optional<Shard>> readShards(
      SegmentId segment, IndexRange range, int maxBytes) {
    NavigableMap<Long, Optional<Shard>> shards = new TreeMap<>();
    long index = range.start();
    long endIndex = Math.min(range.end(), ExtentFile.getRange(index).end());
    try (ExtentFile extent = openExtent(segment, index)) {
      extent.loadTable();
      for (long byteCount = 0; index < endIndex && byteCount < maxBytes; index++) {
        if (extent.isSlotUsed(index)) {
          Optional<Shard> shard = extent.readShard(index);
          shards.put(index, shard);
          byteCount += shard.map(intact -> intact.data().length()).orElse(0);
        }
      }
    } catch (NoSuchFileException e) {
      return shards;
    } catch (IOException e) {
      LOG.debug("cannot read {}: {}", getFilePath(segment, range.start()), e.toString());
      shards.put(Math.min(index, endIndex - 1), Optional.empty());
    }
    return shards;
  }

  /**
   * Stores shards of one extent durably, and returns the growth in bytes.
   *
   * @param uncachedBuffer see {@link ExtentFile#writeShards(NavigableMap, ByteBuffer)}
   * @throws IOException also if fewer than {@code reservedBytes} would remain free
   */
  long writeShards(
      SegmentId segment,
      NavigableMap<Long, Shard> shards,
      long reservedBytes,
      @Nullable ByteBuffer uncachedBuffer)
      throws IOException {
    long requiredBytes =
        reservedBytes + shards.values().stream().mapToLong(shard -> shard.data().length()).sum();
    long freeBytes = disk.getFreeBytes();
    if (freeBytes < requiredBytes) {
      throw new IOException(
          "%d bytes are free and %d are needed; free space or trim sinks"
              .formatted(freeBytes, requiredBytes));
    }
    try (ExtentFile extent =
        new ExtentFile(disk.open(getFilePath(segment, shards.firstKey())), segment)) {
      return extent.writeShards(shards, uncachedBuffer);
    }
  }

  /** Returns the first entry index of each of the group's extents, ascending. */
  List<Long> listExtents(ExtentGroup group) throws IOException {
    return disk.list(getGroupPath(group)).stream()
        .filter(name -> name.matches("\\d{1,18}\\" + SUFFIX))
        .map(name -> Long.parseLong(name, 0, name.length() - SUFFIX.length(), 10))
        .sorted()
        .toList();
  }

  /** What a group holds after a deletion step. */
  record GroupUsage(long byteCount, boolean isEmpty, boolean hasGarbage) {}

  /**
   * Deletes up to {@code maxFileCount} extents that have no entry within {@code neededRange}, and
   * compacts those at its ends.
   */
  GroupUsage deleteExtents(ExtentGroup group, IndexRange neededRange, int maxFileCount)
      throws IOException {
    long byteCount = 0;
    int garbageCount = 0;
    boolean isEmpty = true;
    String temporaryPath = getGroupPath(group) + "/" + COMPACTION_FILE_NAME;
    if (disk.exists(temporaryPath)) {
      disk.delete(temporaryPath);
    }
    for (long firstIndex : listExtents(group)) {
      String filePath = getFilePath(group.segment(), firstIndex);
      if (ExtentFile.getRange(firstIndex).intersectWith(neededRange).isEmpty()
          && ++garbageCount <= maxFileCount) {
        disk.delete(filePath);
      } else {
        isEmpty = false;
        IndexRange liveRange = ExtentFile.getRange(firstIndex).intersectWith(neededRange);
        if (!liveRange.isEmpty() && !liveRange.equals(ExtentFile.getRange(firstIndex))) {
          compactExtent(group.segment(), liveRange, temporaryPath);
        }
        try (DiskFile file = disk.openExisting(filePath)) {
          byteCount += file.getSize();
        }
      }
    }
    if (isEmpty && disk.list(getGroupPath(group)).isEmpty()) {
      disk.delete(getGroupPath(group));
    }
    return new GroupUsage(byteCount, isEmpty, garbageCount > maxFileCount);
  }

  String getFilePath(SegmentId segment, long index) {
    return getGroupPath(ExtentGroup.ofEntry(segment, index))
        + "/"
        + ExtentFile.getRange(index).start()
        + SUFFIX;
  }

  /** Leaves the extent as it is after a failure, so that a corrupt shard is still reported. */
  private void compactExtent(SegmentId segment, IndexRange liveRange, String temporaryPath)
      throws IOException {
    String filePath = getFilePath(segment, liveRange.start());
    try (ExtentFile source = openExtent(segment, liveRange.start())) {
      source.loadTable();
      long liveBytes = source.sumShardBytes(liveRange);
      long garbageBytes = source.sumShardBytes(ExtentFile.getRange(liveRange.start())) - liveBytes;
      if (garbageBytes >= Math.max(liveBytes, MIN_GARBAGE_BYTES)
          && liveBytes < disk.getFreeBytes() / 2) {
        try (ExtentFile target = new ExtentFile(disk.open(temporaryPath), segment)) {
          copyShards(source, target, liveRange);
        }
        disk.rename(temporaryPath, filePath);
      }
    } catch (IOException e) {
      LOG.debug("cannot compact {}: {}", filePath, e.toString());
      disk.delete(temporaryPath);
    }
  }

  private static void copyShards(ExtentFile source, ExtentFile target, IndexRange range)
      throws IOException {
    NavigableMap<Long, Shard> shards = new TreeMap<>();
    long byteCount = 0;
    for (long index = range.start(); index < range.end(); index++) {
      if (source.isSlotUsed(index)) {
        Shard shard =
            source.readShard(index).orElseThrow(() -> new IOException("a shard is corrupt"));
        shards.put(index, shard);
        byteCount += shard.data().length();
      }
      if (!shards.isEmpty() && (byteCount >= COPY_BYTES || index == range.end() - 1)) {
        target.writeShards(shards);
        shards.clear();
        byteCount = 0;
      }
    }
  }

  private String getGroupPath(ExtentGroup group) {
    return path + "/" + group.getName();
  }

  ExtentFile openExtent(SegmentId segment, long index) throws IOException {
    return new ExtentFile(disk.openExisting(getFilePath(segment, index)), segment);
  }
}
