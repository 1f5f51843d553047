package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * When the unacknowledged records of one sequence were appended, to the nearest sample interval.
 */
final class AppendTimes {
  private static final long SAMPLE_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** The records below {@code endCount} that were appended within one sample interval. */
  private record Sample(long startNanos, long endCount) {}

  private final Deque<Sample> samples = new ArrayDeque<>(2);

  void recordAppend(long nowNanos, long appendedCount) {
    boolean isSameSample =
        !samples.isEmpty() && nowNanos - samples.getLast().startNanos() < SAMPLE_INTERVAL_NANOS;
    samples.add(
        new Sample(isSameSample ? samples.removeLast().startNanos() : nowNanos, appendedCount));
  }

  void recordAcknowledgment(long acknowledgedCount) {
    while (!samples.isEmpty() && samples.element().endCount() <= acknowledgedCount) {
      samples.remove();
    }
  }

  /** Returns the age of the oldest unacknowledged record, or 0 if there is none. */
  long getAgeNanos(long nowNanos) {
    return samples.isEmpty() ? 0 : nowNanos - samples.element().startNanos();
  }
}
