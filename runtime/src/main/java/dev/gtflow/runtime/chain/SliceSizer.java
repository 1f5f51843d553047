package dev.gtflow.runtime.chain;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how many bytes an input processes between two readings of the clock. A slice cannot be
 * interrupted, so it delays checkpoints and timers if the job's code turns slow within it. It is
 * therefore only as large as the input's rate needs for efficiency. See journal/timers.md.
 */
final class SliceSizer {
  /** The longest duration of a slice at the last measured speed of the job's code. */
  static final long TARGET_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_SLICE_BYTES = 64 << 10;
  private static final long HALF_LIFE_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** With that half-life, a slice is 0.5 to 1 ms of steady input. */
  private static final int RECENT_BYTES_DIVISOR = 512;

  /** Follows the speed of the job's code, which is unknown at first. */
  private int speedLimitBytes = 1;

  private long recentBytes;
  private long halfLifeIndex;

  int computeSliceBytes(long nowNanos) {
    long index = nowNanos / HALF_LIFE_NANOS;
    recentBytes >>= Math.min(Long.SIZE - 1, index - halfLifeIndex);
    halfLifeIndex = index;
    return (int) Math.min(speedLimitBytes, 1 + recentBytes / RECENT_BYTES_DIVISOR);
  }

  void recordSlice(int byteCount, long elapsedNanos) {
    recentBytes += byteCount;
    if (elapsedNanos > TARGET_DURATION_NANOS) {
      speedLimitBytes = (int) Math.max(1, byteCount * TARGET_DURATION_NANOS / elapsedNanos);
    } else if (byteCount >= speedLimitBytes && elapsedNanos < TARGET_DURATION_NANOS / 2) {
      speedLimitBytes = (int) Math.min(MAX_SLICE_BYTES, 2L * byteCount);
    }
  }
}
