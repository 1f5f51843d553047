package dev.gtflow.runtime.chain;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how many records an input processes between two readings of the clock. A slice can end
 * after any such step, but not within one, since keyed stages buffer the step's records. Long steps
 * prefetch more state at once, and delay checkpoints and timers if the job's code turns slow. See
 * journal/timers.md.
 */
final class StepSizer {
  /** The longest duration of a step at the last measured speed of the job's code. */
  static final long TARGET_DURATION_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private static final long RATE_WINDOW_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** The rate is low if records arrive further apart than this on average. */
  private static final long LOW_RATE_INTERVAL_NANOS = TimeUnit.MICROSECONDS.toNanos(100);

  private static final int LOW_RATE_RECORD_COUNT = 8;
  private static final int HIGH_RATE_RECORD_COUNT = 64;

  /**
   * A step waits for the disk once for all its keys, so steps are longer while keys are missing.
   */
  private static final int LOADING_RECORD_COUNT = 512;

  private static final int LOADING_STEP_COUNT = 8;

  /** Follows the speed of the job's code, which is unknown at first. */
  private int speedLimit = 1;

  private int rateLimit = HIGH_RATE_RECORD_COUNT;

  /** How many more steps may be long without a further miss. */
  private int loadingStepCount;

  private long missCount;
  private long windowStartNanos;
  private long windowRecordCount;

  void beginSlice(long nowNanos) {
    if (windowRecordCount > 0 && nowNanos - windowStartNanos >= RATE_WINDOW_NANOS) {
      // A window of several times its length has ended with an idle period.
      boolean isLowRate =
          nowNanos - windowStartNanos
              > Math.min(3 * RATE_WINDOW_NANOS, windowRecordCount * LOW_RATE_INTERVAL_NANOS);
      rateLimit = isLowRate ? LOW_RATE_RECORD_COUNT : HIGH_RATE_RECORD_COUNT;
      windowRecordCount = 0;
    }
    if (windowRecordCount == 0) {
      windowStartNanos = nowNanos;
    } else if (windowRecordCount * LOW_RATE_INTERVAL_NANOS > 2 * RATE_WINDOW_NANOS) {
      rateLimit = HIGH_RATE_RECORD_COUNT;
    }
  }

  int getStepRecordCount() {
    boolean isLoading = loadingStepCount > 0 && rateLimit == HIGH_RATE_RECORD_COUNT;
    return Math.min(speedLimit, isLoading ? LOADING_RECORD_COUNT : rateLimit);
  }

  /** Takes the count of all keys that the task has looked up in its runs. */
  void recordMisses(long totalCount) {
    loadingStepCount =
        totalCount > missCount ? LOADING_STEP_COUNT : Math.max(0, loadingStepCount - 1);
    missCount = totalCount;
  }

  void recordStep(int recordCount, long elapsedNanos) {
    windowRecordCount += recordCount;
    if (elapsedNanos > TARGET_DURATION_NANOS) {
      speedLimit = (int) Math.max(1, recordCount * TARGET_DURATION_NANOS / elapsedNanos);
    } else if (recordCount >= speedLimit && elapsedNanos < TARGET_DURATION_NANOS / 2) {
      speedLimit = Math.min(LOADING_RECORD_COUNT, 2 * recordCount);
    }
  }
}
