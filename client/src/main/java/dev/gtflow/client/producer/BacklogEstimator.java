package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Detects a standing queue: the acknowledged prefix keeps advancing, but the first record after it
 * is always old. That excludes a stalled partition, the replay after a failover, and the wait for a
 * checkpoint, none of which larger batches would shorten.
 */
final class BacklogEstimator {
  private static final long MIN_BACKLOG_NANOS = MILLISECONDS.toNanos(1500);
  private static final long MIN_DURATION_NANOS = SECONDS.toNanos(4);

  /** Exceeds the longest extended checkpoint interval. */
  private static final long STALL_TIMEOUT_NANOS = SECONDS.toNanos(8);

  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** The records below {@code endCount} that were appended within one sample interval. */
  private record Sample(long startNanos, long endCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>(2);

  private long lastAdvanceNanos;
  private long queueStartNanos;
  private long ageNanos;

  void recordAppend(long nowNanos, long appendedCount) {
    boolean isSameSample =
        !samples.isEmpty() && nowNanos - samples.getLast().startNanos() < SAMPLE_INTERVAL_NANOS;
    samples.add(
        new Sample(isSameSample ? samples.removeLast().startNanos() : nowNanos, appendedCount));
  }

  void recordAdvance(long nowNanos, long acknowledgedCount) {
    while (!samples.isEmpty() && samples.element().endCount() <= acknowledgedCount) {
      samples.remove();
    }
    if (!hasQueue(nowNanos)) {
      queueStartNanos = nowNanos;
    }
    ageNanos = samples.isEmpty() ? 0 : nowNanos - samples.element().startNanos();
    lastAdvanceNanos = nowNanos;
  }

  /** Returns how long records wait in the standing queue, or 0 if there is none. */
  long getBacklogNanos(long nowNanos) {
    return hasQueue(nowNanos) && lastAdvanceNanos - queueStartNanos >= MIN_DURATION_NANOS
        ? ageNanos
        : 0;
  }

  private boolean hasQueue(long nowNanos) {
    return ageNanos >= MIN_BACKLOG_NANOS && nowNanos - lastAdvanceNanos < STALL_TIMEOUT_NANOS;
  }
}
