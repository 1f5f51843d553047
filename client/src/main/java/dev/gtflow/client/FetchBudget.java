package dev.gtflow.client;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Bounds a reader's memory: partitions that lag take turns to fetch whole blocks. */
final class FetchBudget {
  static final int PREFETCH_BYTES = 8 << 20;

  private static final int SMALL_PREFETCH_BYTES = 192 << 10;
  private static final int MAX_BULK_FETCH_COUNT = 8;

  private final Set<PartitionFetch> bulkPartitions = new HashSet<>();
  private final Deque<PartitionFetch> laggingPartitions = new ArrayDeque<>();
  private int prefetchBytes = PREFETCH_BYTES;
  private boolean isBulkAllowed;

  void allowBulkFetches() {
    isBulkAllowed = true;
  }

  void setPrefetchBytes(int byteCount) {
    prefetchBytes = byteCount;
  }

  /** Returns whether a partition lags while only small responses are allowed. */
  boolean isInsufficient() {
    return !isBulkAllowed && !laggingPartitions.isEmpty();
  }

  void addLaggingPartition(PartitionFetch partition) {
    laggingPartitions.add(partition);
  }

  void endTurn(PartitionFetch partition) {
    bulkPartitions.remove(partition);
  }

  void removePartition(PartitionFetch partition) {
    endTurn(partition);
    laggingPartitions.remove(partition);
  }

  void clear() {
    bulkPartitions.clear();
    laggingPartitions.clear();
  }

  /** Passes the lagging partitions whose turn begins to {@code fetcher}. */
  void startTurns(Consumer<PartitionFetch> fetcher) {
    while (isBulkAllowed
        && !laggingPartitions.isEmpty()
        && bulkPartitions.size() < MAX_BULK_FETCH_COUNT) {
      bulkPartitions.add(laggingPartitions.element());
      fetcher.accept(laggingPartitions.remove());
    }
  }

  boolean mayFetchBlocks(PartitionFetch partition, int partitionCount) {
    return (isBulkAllowed && partitionCount <= MAX_BULK_FETCH_COUNT)
        || bulkPartitions.contains(partition);
  }

  int computeMaxBytes(PartitionFetch partition, int partitionCount) {
    int shareCount =
        mayFetchBlocks(partition, partitionCount)
            ? Math.min(partitionCount, MAX_BULK_FETCH_COUNT)
            : partitionCount;
    return Math.min(
        partition.fetchBytes, (isBulkAllowed ? prefetchBytes : SMALL_PREFETCH_BYTES) / shareCount);
  }
}
