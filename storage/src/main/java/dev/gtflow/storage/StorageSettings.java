package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.HeapShares;
import java.time.Duration;

/**
 * The sizes and limits of a node's storage.
 *
 * @param journalFileBytes size at which a journal starts its next file
 * @param reservedDiskBytes free space below which shards are refused, so that metadata still fits
 * @param maxShardCount shards that one journal indexes in memory before appends must wait
 * @param indexedShardCount output shards that stay indexed in memory; older ones move into extents
 * @param repairDelay how long a segment may be degraded before it is moved to other servers
 */
public record StorageSettings(
    int journalFileBytes,
    long reservedDiskBytes,
    long maxShardCount,
    long indexedShardCount,
    Duration repairDelay) {

  public static final StorageSettings DEFAULT =
      new StorageSettings(
          32 << 20,
          32 << 20,
          HeapShares.CURRENT.getMaxShardCount(),
          1 << 16,
          Duration.ofSeconds(15));

  /** Checkpoints are soon trimmed, so they move into extents only as the last resort. */
  public long getIndexedShardCount(LogId.Kind kind) {
    return kind == LogId.Kind.OUTPUT
        ? Math.min(indexedShardCount, maxShardCount / 8)
        : Math.min(16 * indexedShardCount, maxShardCount / 2);
  }

  /**
   * Returns the free space that repair leaves for live input when the server's logs and the free
   * space are {@code availableBytes} together.
   */
  public long getRepairReserveBytes(long availableBytes) {
    return reservedDiskBytes + Math.min(availableBytes / 10, 16 * reservedDiskBytes);
  }

  /** Returns settings with another file size, and a disk reserve of one such file. */
  public StorageSettings withJournalFileBytes(int fileBytes) {
    return new StorageSettings(fileBytes, fileBytes, maxShardCount, indexedShardCount, repairDelay);
  }

  public StorageSettings withIndexedShardCount(long count) {
    return new StorageSettings(
        journalFileBytes, reservedDiskBytes, maxShardCount, count, repairDelay);
  }

  public StorageSettings withRepairDelay(Duration delay) {
    return new StorageSettings(
        journalFileBytes, reservedDiskBytes, maxShardCount, indexedShardCount, delay);
  }
}
