package dev.gtflow.protocol.metrics;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.concurrent.atomic.AtomicReferenceArray;

/**
 * The durations of one phase of an operation, as a sum and as counts in buckets whose bounds are
 * powers of two. A bucket's series appears with its first duration. Thread-safe.
 */
public final class PhaseTimer {
  private static final int BUCKET_COUNT = 18;

  private final Metrics metrics;
  private final String operation;
  private final String phase;
  private final Counter sum;
  private final AtomicReferenceArray<Counter> buckets = new AtomicReferenceArray<>(BUCKET_COUNT);

  /** Timers with the same {@code operation} and {@code phase} share their series. */
  public PhaseTimer(Metrics metrics, String operation, String phase) {
    this.metrics = metrics;
    this.operation = operation;
    this.phase = phase;
    sum =
        metrics.counter(
            "gtflow_phase_microseconds_total",
            "Time spent in each phase of an operation.",
            "operation",
            operation,
            "phase",
            phase);
  }

  public void recordNanos(long nanos) {
    long millis = NANOSECONDS.toMillis(Math.max(0, nanos));
    int index = Math.min(BUCKET_COUNT - 1, Long.SIZE - Long.numberOfLeadingZeros(millis));
    Counter bucket = buckets.get(index);
    if (bucket == null) {
      bucket =
          metrics.counter(
              "gtflow_phases_total",
              "Phases that took less than below_ms, and at least half of it unless it is 1.",
              "operation",
              operation,
              "phase",
              phase,
              "below_ms",
              Integer.toString(1 << index));
      buckets.set(index, bucket);
    }
    bucket.increment();
    sum.add(NANOSECONDS.toMicros(Math.max(0, nanos)));
  }
}
