package dev.gtflow.runtime.checkpoint;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * Starts a snapshot pass when the entries since the last one cost several times as much to restore
 * as that pass. This bounds both the restore time and the share of writes spent on snapshots.
 */
final class SnapshotPolicy {
  private static final int DELTA_TO_SNAPSHOT_RATIO = 2;

  /**
   * About 0.3 s of replay. Beyond it the ratio falls to a half, for up to a quarter more writes.
   */
  private static final long LARGE_DELTA_COST = 64 << 20;

  /** What a checkpoint costs to index and read besides its bytes. It bounds the entry count. */
  private static final int CHECKPOINT_OVERHEAD = 4 << 10;

  /** Otherwise a task with little state and much output would write a snapshot each time. */
  private static final int MIN_CHECKPOINTS_PER_PASS = 16;

  /** Checkpoints that are closer on average than this come from a latency target. */
  private static final long MAX_FREQUENT_INTERVAL_NANOS = MILLISECONDS.toNanos(25);

  private static final long MAX_DEFERRAL_NANOS = SECONDS.toNanos(5);

  /** Multiples of {@code minDeltaCost}. */
  private static final int MAX_DEFERRED_COST_RATIO = 64;

  private final long minDeltaCost;
  private long lastPassCost;
  private long currentPassCost;
  private long deltaCost;
  private long lastCheckpointBytes;
  private long nowNanos;
  private long passEndNanos;
  private long deltaCount;

  SnapshotPolicy(long minDeltaCost) {
    this.minDeltaCost = minDeltaCost;
  }

  void copyCosts(SnapshotPolicy source) {
    lastPassCost = source.lastPassCost;
    deltaCost = source.deltaCost;
  }

  /** Adds to the cost of the pass that has just ended. */
  void addPassCost(long byteCount) {
    lastPassCost += byteCount;
  }

  /** Sets the time of the next checkpoint. */
  void setTimeNanos(long timeNanos) {
    nowNanos = timeNanos;
  }

  boolean isSnapshotDue() {
    return !isDeferred()
        && deltaCost
            >= Math.max(
                Math.max(
                    minDeltaCost,
                    MIN_CHECKPOINTS_PER_PASS * Math.min(lastCheckpointBytes, minDeltaCost)),
                Math.min(
                    DELTA_TO_SNAPSHOT_RATIO * lastPassCost,
                    Math.max(LARGE_DELTA_COST, lastPassCost / 2)));
  }

  void recordCheckpoint(long bodyBytes, int flags) {
    if ((flags & CheckpointFragment.BEGINS_SNAPSHOT) != 0) {
      currentPassCost = 0;
    }
    lastCheckpointBytes = bodyBytes;
    deltaCount++;
    currentPassCost += bodyBytes + CHECKPOINT_OVERHEAD;
    deltaCost += bodyBytes + CHECKPOINT_OVERHEAD;
    if ((flags & CheckpointFragment.ENDS_SNAPSHOT) != 0) {
      lastPassCost = currentPassCost;
      deltaCost = 0;
      deltaCount = 0;
      passEndNanos = nowNanos;
    }
  }

  /**
   * Frequent checkpoints repeat the same keys, and so would start several passes a second. Each
   * pauses the task for milliseconds unless the state is small, which sets the 99th percentile.
   */
  private boolean isDeferred() {
    long elapsedNanos = nowNanos - passEndNanos;
    return lastPassCost >= minDeltaCost / 4
        && elapsedNanos > 0
        && elapsedNanos < Math.min(MAX_DEFERRAL_NANOS, deltaCount * MAX_FREQUENT_INTERVAL_NANOS)
        && deltaCost < MAX_DEFERRED_COST_RATIO * minDeltaCost;
  }
}
