package dev.gtflow.storage;

import java.time.Duration;

/**
 * The sizes and limits of a node's storage.
 *
 * @param journalFileBytes size at which a journal starts its next file
 * @param reservedDiskBytes free space below which shards are refused, so that metadata still fits
 * @param maxShardCount shards that one journal indexes in memory before it refuses more
 * @param repairDelay how long a member may be down before its shards are rebuilt elsewhere
 * @param repairBytesPerSecond entry bytes that one node re-encodes per second
 */
public record StorageSettings(
    int journalFileBytes,
    long reservedDiskBytes,
    long maxShardCount,
    Duration repairDelay,
    long repairBytesPerSecond) {

  // An index entry takes about 400 bytes, so a full index takes about a quarter of the heap.
  private static final int HEAP_BYTES_PER_SHARD = 1536;

  public static final StorageSettings DEFAULT =
      new StorageSettings(
          32 << 20,
          32 << 20,
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_SHARD,
          Duration.ofSeconds(15),
          32 << 20);

  /** Returns settings with another file size, and a disk reserve of one such file. */
  public StorageSettings withJournalFileBytes(int fileBytes) {
    return new StorageSettings(
        fileBytes, fileBytes, maxShardCount, repairDelay, repairBytesPerSecond);
  }

  public StorageSettings withRepairDelay(Duration delay) {
    return new StorageSettings(
        journalFileBytes, reservedDiskBytes, maxShardCount, delay, repairBytesPerSecond);
  }
}
