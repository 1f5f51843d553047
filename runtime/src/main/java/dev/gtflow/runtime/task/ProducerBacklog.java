package dev.gtflow.runtime.task;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.function.LongSupplier;

/**
 * The backlog that producers report to one job's tasks on this node. Records that already wait for
 * seconds lose little by longer checkpoint intervals, and the saved CPU raises throughput. One slow
 * machine throttles the producers of all tasks, so every task that writes shards to it reacts. See
 * journal/checkpoint-intervals.md. Main loop only.
 */
final class ProducerBacklog {
  private static final long MAX_INTERVAL_NANOS = SECONDS.toNanos(3);

  /** Bounds the latency that the extension adds, relative to what records have already. */
  private static final int BACKLOG_TO_INTERVAL_RATIO = 3;

  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private final LongSupplier clock;

  private long windowEndNanos = Long.MIN_VALUE;
  private long windowBytes;
  private double windowByteNanos;
  private long meanIntervalNanos;

  ProducerBacklog(LongSupplier clock) {
    this.clock = clock;
  }

  /** Weights the batches by size, so that a small producer cannot delay the others. */
  void recordBatch(int byteCount, long backlogNanos) {
    long nowNanos = clock.getAsLong();
    if (nowNanos >= windowEndNanos) {
      meanIntervalNanos =
          isExpired(nowNanos) ? 0 : (long) (windowByteNanos / (double) Math.max(1, windowBytes));
      windowEndNanos = nowNanos + WINDOW_NANOS;
      windowBytes = 0;
      windowByteNanos = 0;
    }
    long intervalNanos =
        Math.min(Math.max(0, backlogNanos) / BACKLOG_TO_INTERVAL_RATIO, MAX_INTERVAL_NANOS);
    windowBytes += byteCount;
    windowByteNanos += (double) intervalNanos * byteCount;
  }

  /** Returns the length up to which a task may extend its checkpoint interval. */
  long getIntervalLimitNanos() {
    return isExpired(clock.getAsLong()) ? 0 : meanIntervalNanos;
  }

  private boolean isExpired(long nowNanos) {
    return nowNanos >= windowEndNanos + MAX_INTERVAL_NANOS;
  }
}
