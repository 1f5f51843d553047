package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.ingest.ScheduleRules;

/**
 * Chooses how long records wait for a batch. Every append costs one message for each node that it
 * reaches, whatever its size. So small batches wait longer than full ones, and the limit on that
 * wait grows with the producer's fan-out and with the tasks' fan-in. A producer with a wide fan-out
 * appends once per checkpoint, because tasks hold earlier batches until then anyway. A job's
 * latency target shortens the wait, as far as the nodes can bear the messages.
 */
final class LingerPolicy {
  private static final long MIN_LINGER_NANOS = MILLISECONDS.toNanos(50);
  private static final long MIN_LIMIT_NANOS = MILLISECONDS.toNanos(100);
  private static final long LIMIT_NANOS_PER_NODE = 600_000;
  private static final long LIMIT_NANOS_PER_SENDER = 200_000;
  private static final int MAX_SENDERS_PER_TICK = 16_384;

  /** At one frame a tick, this many clients take about a quarter of a server's main loop. */
  private static final int MAX_CLIENTS_PER_TICK = 2560;

  /** At this size a message costs less than processing its records. */
  private static final double TARGET_BYTES_PER_NODE = 64 << 10;

  /** A few times the cost of one batch, so that a latency target cannot saturate a loop. */
  private static final long MIN_NANOS_PER_BATCH = 50_000;

  private long latencyMillis;
  private long lastAppendNanos = -1;
  private double bytesPerNano = Double.MAX_VALUE;
  private int senderCount;
  private int clientCount;
  private long checkpointIntervalNanos;

  static boolean isWideFanOut(int nodeCount) {
    return nodeCount > ScheduleRules.MAX_NARROW_FAN_OUT;
  }

  void recordAppend(long nowNanos, int byteCount) {
    if (lastAppendNanos >= 0) {
      bytesPerNano = byteCount / (double) Math.max(1, nowNanos - lastAppendNanos);
    }
    lastAppendNanos = nowNanos;
  }

  void setSenderCount(int count) {
    senderCount = count;
  }

  /** Sets how many clients the producer's server has. */
  void setClientCount(int count) {
    clientCount = count;
  }

  /** Takes 0 for a job without a target. */
  void setLatencyMillis(long targetMillis) {
    latencyMillis = targetMillis;
  }

  /** Ignores 0, which a refusal has instead of an interval. */
  void setCheckpointIntervalNanos(long intervalNanos) {
    if (intervalNanos > 0) {
      checkpointIntervalNanos = intervalNanos;
    }
  }

  /**
   * The limit reaches a tick at 1,250 senders, and exceeds it only where frames would fill a core.
   */
  private long computeFanInLimitNanos() {
    return senderCount > MAX_SENDERS_PER_TICK || clientCount > MAX_CLIENTS_PER_TICK
        ? ScheduleRules.MAX_NORMAL_INTERVAL_NANOS
        : Math.min(
            senderCount * LIMIT_NANOS_PER_SENDER, ScheduleRules.MAX_NORMAL_INTERVAL_NANOS / 2);
  }

  long computeLingerNanos(int nodeCount) {
    long efficientNanos = computeEfficientNanos(nodeCount);
    if (latencyMillis == 0) {
      return efficientNanos;
    }
    long minNanos = Math.max(nodeCount, senderCount) * MIN_NANOS_PER_BATCH;
    return Math.min(
        efficientNanos, Math.max(minNanos, ScheduleRules.computeMaxLingerNanos(latencyMillis)));
  }

  private long computeEfficientNanos(int nodeCount) {
    long scaledNanos = Math.max(nodeCount * LIMIT_NANOS_PER_NODE, computeFanInLimitNanos());
    long limitNanos =
        Math.max(MIN_LIMIT_NANOS, Math.min(scaledNanos, ScheduleRules.MAX_NORMAL_INTERVAL_NANOS));

    if (isWideFanOut(nodeCount)
        && checkpointIntervalNanos > 0
        && checkpointIntervalNanos <= 2 * ScheduleRules.MAX_NORMAL_INTERVAL_NANOS) {
      return Math.max(1, limitNanos / checkpointIntervalNanos) * checkpointIntervalNanos;
    }
    // A divisor of a multiple of the checkpoint interval keeps aligned producers in phase with it.
    long longestNanos =
        checkpointIntervalNanos > 0
                && checkpointIntervalNanos < ScheduleRules.MAX_NORMAL_INTERVAL_NANOS
            ? ScheduleRules.MAX_NORMAL_INTERVAL_NANOS
                / checkpointIntervalNanos
                * checkpointIntervalNanos
            : ScheduleRules.MAX_NORMAL_INTERVAL_NANOS;
    limitNanos =
        limitNanos == MIN_LIMIT_NANOS
            ? limitNanos
            : longestNanos
                / Long.highestOneBit(ScheduleRules.MAX_NORMAL_INTERVAL_NANOS / limitNanos);
    double fillNanos = nodeCount * TARGET_BYTES_PER_NODE / bytesPerNano;
    return Math.max(MIN_LINGER_NANOS, Math.min((long) fillNanos, limitNanos));
  }
}
