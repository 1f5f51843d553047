package dev.gtflow.client.producer;

/**
 * Estimates how long a record stays in the buffer of a producer that the cluster throttles. By
 * Little's law, that is the time in which the producer appends one buffer's size: one cycle.
 */
final class BacklogEstimator {
  /** Throttling starts at a full buffer, and ends when a checkpoint leaves less than this part. */
  private static final int DRAINED_DIVISOR = 4;

  private final long capacityBytes;

  private boolean isThrottled;
  private long cycleStartNanos;
  private long cycleBytes;
  private long lastCycleNanos;

  BacklogEstimator(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  /** Records an append of {@code byteCount} bytes, which {@code bufferedBytes} includes. */
  void recordAppend(long nowNanos, int byteCount, long bufferedBytes) {
    isThrottled &= bufferedBytes - byteCount >= capacityBytes / DRAINED_DIVISOR;
    cycleBytes += byteCount;
    if (!isThrottled || cycleBytes >= capacityBytes) {
      lastCycleNanos = isThrottled ? nowNanos - cycleStartNanos : 0;
      cycleStartNanos = nowNanos;
      cycleBytes = 0;
    }
    isThrottled |= bufferedBytes >= capacityBytes;
  }

  /** Returns the estimate, or 0 if the producer is not throttled. */
  long getBacklogNanos(long nowNanos) {
    return isThrottled ? Math.max(lastCycleNanos, nowNanos - cycleStartNanos) : 0;
  }
}
