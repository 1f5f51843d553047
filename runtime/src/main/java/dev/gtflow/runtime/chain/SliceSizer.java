package dev.gtflow.runtime.chain;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how many bytes an input processes between two readings of the clock. A slice cannot be
 * interrupted, so it delays checkpoints and timers if the job's code turns slow within it. Only an
 * input with a high rate therefore gets large slices. See journal/timers.md.
 */
final class SliceSizer {
  /** The longest duration of a slice at the last measured speed of the job's code. */
  static final long TARGET_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final int MAX_SLICE_BYTES = 64 << 10;
  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The rate is low if records arrive further apart than this on average. */
  private static final long LOW_RATE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final int LOW_RATE_SLICE_RECORD_COUNT = 7;

  /** Follows the speed of the job's code, which is unknown at first. */
  private int speedLimitBytes = 1;

  private long rateLimitBytes = MAX_SLICE_BYTES;
  private long windowStartNanos;
  private long windowBytes;
  private long windowRecordCount;

  int computeSliceBytes(long nowNanos) {
    if (windowRecordCount > 0 && nowNanos - windowStartNanos >= RATE_WINDOW_NANOS) {
      // A window of several times its length has ended with an idle period.
      boolean isLowRate =
          nowNanos - windowStartNanos
              > Math.min(3 * RATE_WINDOW_NANOS, windowRecordCount * LOW_RATE_INTERVAL_NANOS);
      rateLimitBytes =
          isLowRate
              ? LOW_RATE_SLICE_RECORD_COUNT * windowBytes / windowRecordCount
              : MAX_SLICE_BYTES;
      windowBytes = 0;
      windowRecordCount = 0;
    }
    if (windowRecordCount == 0) {
      windowStartNanos = nowNanos;
    }
    return (int) Math.min(speedLimitBytes, rateLimitBytes);
  }

  void recordSlice(int byteCount, long recordCount, long elapsedNanos) {
    windowBytes += byteCount;
    windowRecordCount += recordCount;
    if (windowRecordCount * LOW_RATE_INTERVAL_NANOS > 2 * RATE_WINDOW_NANOS) {
      rateLimitBytes = MAX_SLICE_BYTES;
    }
    if (elapsedNanos > TARGET_DURATION_NANOS) {
      speedLimitBytes = (int) Math.max(1, byteCount * TARGET_DURATION_NANOS / elapsedNanos);
    } else if (byteCount >= speedLimitBytes && elapsedNanos < TARGET_DURATION_NANOS / 2) {
      speedLimitBytes = (int) Math.min(MAX_SLICE_BYTES, 2L * byteCount);
    }
  }
}
