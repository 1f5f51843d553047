package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.ingest.ScheduleRules;

/**
 * Detects a standing queue: the acknowledged prefix keeps advancing, but the first record after it
 * is always old. That excludes a stalled partition, the replay after a failover, and the wait for a
 * checkpoint, none of which larger batches would shorten.
 */
final class BacklogEstimator {
  private static final long MIN_DURATION_NANOS = SECONDS.toNanos(4);

  /** Exceeds the longest extended checkpoint interval. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(8);

  private final AppendTimes appendTimes = new AppendTimes();

  private long lastAdvanceNanos;
  private long queueStartNanos;
  private long ageNanos;

  void recordAppend(long nowNanos, long appendedCount) {
    appendTimes.recordAppend(nowNanos, appendedCount);
  }

  void recordAdvance(long nowNanos, long acknowledgedCount) {
    appendTimes.recordAcknowledgment(acknowledgedCount);
    if (!hasQueue(nowNanos)) {
      queueStartNanos = nowNanos;
    }
    ageNanos = appendTimes.getAgeNanos(nowNanos);
    lastAdvanceNanos = nowNanos;
  }

  /** Returns how long records wait in the standing queue, or 0 if there is none. */
  long getBacklogNanos(long nowNanos) {
    return hasQueue(nowNanos) && lastAdvanceNanos - queueStartNanos >= MIN_DURATION_NANOS
        ? ageNanos
        : 0;
  }

  private boolean hasQueue(long nowNanos) {
    return ScheduleRules.extendsIntervals(ageNanos)
        && nowNanos - lastAdvanceNanos < STALL_TIMEOUT_NANOS;
  }
}
