package dev.gtflow.storage;

import java.time.Duration;

/**
 * The sizes and limits of a node's storage.
 *
 * @param maxTolerance upper limit of T, the number of machines that may be lost at once
 * @param journalFileBytes size at which a journal starts its next file
 * @param reservedDiskBytes free space below which shards are refused, so that metadata still fits
 * @param maxShardCount shards that one journal indexes in memory before it refuses more
 * @param repairDelay how long a member may be down before its shards are rebuilt elsewhere
 * @param repairBytesPerSecond entry bytes that one node re-encodes per second
 */
public record StorageSettings(
    int maxTolerance,
    int journalFileBytes,
    long reservedDiskBytes,
    long maxShardCount,
    Duration repairDelay,
    long repairBytesPerSecond) {
  /** The highest tolerance that stripes of 64 members provide at a fourfold storage cost. */
  public static final int MAX_TOLERANCE = 44;

  // An index entry takes about 400 bytes, so a full index takes about a quarter of the heap.
  private static final int HEAP_BYTES_PER_SHARD = 1536;

  public static final StorageSettings DEFAULT =
      new StorageSettings(
          MAX_TOLERANCE,
          32 << 20,
          32 << 20,
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SHARD,
          Duration.ofSeconds(15),
          32 << 20);

  public StorageSettings {
    if (maxTolerance < 0 || maxTolerance > MAX_TOLERANCE) {
      throw new IllegalArgumentException(
          "tolerance is " + maxTolerance + ", but must be between 0 and " + MAX_TOLERANCE);
    }
  }

  public StorageSettings withMaxTolerance(int tolerance) {
    return new StorageSettings(
        tolerance,
        journalFileBytes,
        reservedDiskBytes,
        maxShardCount,
        repairDelay,
        repairBytesPerSecond);
  }

  /** Returns settings with another file size, and a disk reserve of one such file. */
  public StorageSettings withJournalFileBytes(int fileBytes) {
    return new StorageSettings(
        maxTolerance, fileBytes, fileBytes, maxShardCount, repairDelay, repairBytesPerSecond);
  }

  public StorageSettings withRepairDelay(Duration delay) {
    return new StorageSettings(
        maxTolerance,
        journalFileBytes,
        reservedDiskBytes,
        maxShardCount,
        delay,
        repairBytesPerSecond);
  }
}
