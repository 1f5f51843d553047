package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.ingest.ScheduleRules;
import java.util.function.LongSupplier;

/**
 * The backlog that producers report to one job's tasks on this node. Records that already wait for
 * seconds lose little by longer checkpoint intervals, and the saved CPU raises throughput. One slow
 * machine throttles the producers of all tasks, so every task that writes shards to it reacts. See
 * journal/checkpoint-intervals.md. Main loop only.
 */
final class ProducerBacklog {

  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private final LongSupplier clock;

  private long windowEndNanos = Long.MIN_VALUE;
  private long windowMinNanos;
  private long intervalLimitNanos;

  ProducerBacklog(LongSupplier clock) {
    this.clock = clock;
  }

  /** The least backlog counts, so that no producer's backlog delays one that is current. */
  void recordBatch(int byteCount, long backlogNanos) {
    if (byteCount == 0) {
      return;
    }
    long nowNanos = clock.getAsLong();
    if (nowNanos >= windowEndNanos) {
      intervalLimitNanos = isExpired(nowNanos) ? 0 : windowMinNanos;
      windowEndNanos = nowNanos + WINDOW_NANOS;
      windowMinNanos = ScheduleRules.MAX_EXTENDED_INTERVAL_NANOS;
    }
    windowMinNanos =
        Math.min(windowMinNanos, ScheduleRules.computeIntervalLimitNanos(backlogNanos));
  }

  /** Returns the length up to which a task may extend its checkpoint interval. */
  long getIntervalLimitNanos() {
    return isExpired(clock.getAsLong()) ? 0 : intervalLimitNanos;
  }

  private boolean isExpired(long nowNanos) {
    return nowNanos >= windowEndNanos + ScheduleRules.MAX_EXTENDED_INTERVAL_NANOS;
  }
}
