package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.SECONDS;

/** Counts the distinct producers that have sent recently. A period is longer than any linger. */
final class SenderCounter {
  private static final long PERIOD_NANOS = SECONDS.toNanos(2);

  private long period;
  private int currentCount;
  private int previousCount;

  void recordBatch(ProducerEntry sender, long nowNanos) {
    long currentPeriod = nowNanos / PERIOD_NANOS;
    if (currentPeriod != period) {
      previousCount = currentPeriod == period + 1 ? currentCount : 0;
      currentCount = 0;
      period = currentPeriod;
    }
    if (sender.countedPeriod != period) {
      sender.countedPeriod = period;
      currentCount++;
    }
  }

  int getCount() {
    return Math.max(currentCount, previousCount);
  }
}
