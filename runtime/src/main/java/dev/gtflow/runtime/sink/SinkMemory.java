package dev.gtflow.runtime.sink;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Divides a node's memory for sink buffers equally among its jobs, and each job's part among its
 * writable partitions. Thread-safe.
 */
final class SinkMemory {
  /**
   * A buffered byte has copies in its block, log entry and shards, and in a stall also in a
   * checkpoint.
   */
  private static final int BUDGET_DIVISOR = 8;

  /** The present bounds of each partition of one job. */
  private static final class JobShare {
    int partitionCount;
    volatile SinkSettings settings = SinkSettings.DEFAULT;
  }

  private final SinkSettings maxSettings;
  private final long totalBytes;
  private final Map<Long, JobShare> sharesByJobId = new HashMap<>();

  SinkMemory(SinkSettings maxSettings, long budgetBytes) {
    this.maxSettings = maxSettings;
    totalBytes = budgetBytes / BUDGET_DIVISOR;
  }

  /** Returns the new partition's bounds, which change as others are added and removed. */
  synchronized Supplier<SinkSettings> addPartition(long jobId) {
    JobShare share = sharesByJobId.computeIfAbsent(jobId, id -> new JobShare());
    share.partitionCount++;
    updateShares();
    return () -> share.settings;
  }

  synchronized void removePartition(long jobId) {
    sharesByJobId.computeIfPresent(
        jobId, (id, share) -> --share.partitionCount == 0 ? null : share);
    updateShares();
  }

  private void updateShares() {
    for (JobShare share : sharesByJobId.values()) {
      share.settings =
          maxSettings.limitBuffer(totalBytes / sharesByJobId.size() / share.partitionCount);
    }
  }
}
