package dev.gtflow.runtime.checkpoint;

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

  private final long minDeltaCost;
  private long lastPassCost;
  private long currentPassCost;
  private long deltaCost;
  private long lastCheckpointBytes;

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

  void requestSnapshot() {
    deltaCost = Long.MAX_VALUE / 2;
  }

  boolean isSnapshotDue() {
    return deltaCost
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
    currentPassCost += bodyBytes + CHECKPOINT_OVERHEAD;
    deltaCost += bodyBytes + CHECKPOINT_OVERHEAD;
    if ((flags & CheckpointFragment.ENDS_SNAPSHOT) != 0) {
      lastPassCost = currentPassCost;
      deltaCost = 0;
    }
  }
}
