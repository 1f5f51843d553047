package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Counts the distinct producers that have sent recently. A period is longer than any linger. */
final class SenderCounter {
  private static final long PERIOD_NANOS = SECONDS.toNanos(2);

  private long period;
  private int currentCount;
  private int previousCount;

  /** Counts a sender that was last counted in {@code countedPeriod}, and returns this period. */
  long countSender(long countedPeriod, long nowNanos) {
    advancePeriod(nowNanos);
    currentCount += countedPeriod == period ? 0 : 1;
    return period;
  }

  void advancePeriod(long nowNanos) {
    long currentPeriod = nowNanos / PERIOD_NANOS;
    if (currentPeriod != period) {
      previousCount = currentPeriod == period + 1 ? currentCount : 0;
      currentCount = 0;
      period = currentPeriod;
    }
  }

  int getCount() {
    return Math.max(currentCount, previousCount);
  }

  /** Returns whether {@link #getCount} still covers a sender of {@code countedPeriod}. */
  boolean isRecent(long countedPeriod) {
    return countedPeriod >= period - 1;
  }
}
