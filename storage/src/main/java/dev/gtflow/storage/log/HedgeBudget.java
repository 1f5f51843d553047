package dev.gtflow.storage.log;

/**
 * Limits the bytes that a node's hedged reads add to its direct ones. A hedge reads k shards, so
 * without a limit a few slow members multiply the load of all, which then turn slow too. Main loop
 * only. See journal/large-target.md.
 */
final class HedgeBudget {
  private static final long MAX_BYTES = 2 << 20;

  /** Lets a task that issues no further read still replace those of a member that hangs. */
  private static final long BYTES_PER_TICK = 64 << 10;

  /** One hedge may make it negative, so that no range is too large. */
  private long availableBytes = MAX_BYTES;

  /** One slow member has at most every k-th byte, so this suffices to avoid it altogether. */
  void recordRead(long byteCount) {
    availableBytes = Math.min(MAX_BYTES, availableBytes + byteCount);
  }

  void recordTick() {
    recordRead(BYTES_PER_TICK);
  }

  boolean tryStartHedge(long extraBytes) {
    if (extraBytes > 0 && availableBytes <= 0) {
      return false;
    }
    availableBytes -= extraBytes;
    return true;
  }
}
