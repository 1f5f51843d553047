package dev.gtflow.runtime.task;

import java.util.concurrent.TimeUnit;

/**
 * The checkpoint intervals of one job. A checkpoint costs two messages per member of its stripe,
 * whatever its size, so the intervals grow with the stripe width and with the tasks per machine.
 * See journal/checkpoint-intervals.md.
 *
 * @param phaseNanos how long after a multiple of the interval a tick falls. Producers send at round
 *     wall-clock times, and their batches should arrive just before a tick.
 */
record CheckpointIntervals(long sourceNanos, long downstreamNanos, long phaseNanos) {
  /** Up to this many shards per server and tick, the configured source interval applies. */
  private static final int UNSCALED_SHARD_COUNT = 16;

  private static final long SOURCE_NANOS_PER_SHARD = TimeUnit.MILLISECONDS.toNanos(2);
  private static final long MAX_SOURCE_EXTENSION_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  /** With narrow stripes, a longer source interval saves too little to pay for its latency. */
  private static final int MAX_NARROW_STRIPE_WIDTH = 16;

  private static final long BURST_NANOS_PER_MEMBER = TimeUnit.MILLISECONDS.toNanos(4);
  private static final long BURST_NANOS_PER_SHARD = TimeUnit.MICROSECONDS.toNanos(180);

  /** The time in which a producer's batches reach hundreds of tasks. */
  private static final long MAX_FAN_OUT_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  static CheckpointIntervals scaleToCluster(
      TaskSettings settings, int taskCount, int serverCount, int maxStripeWidth) {
    long stripeWidth = Math.min(serverCount, maxStripeWidth);
    long shardsPerServer = taskCount * stripeWidth / Math.max(1, serverCount);
    long extensionNanos =
        Math.min(
            MAX_SOURCE_EXTENSION_NANOS,
            Math.max(0, shardsPerServer - UNSCALED_SHARD_COUNT) * SOURCE_NANOS_PER_SHARD);
    long sourceNanos =
        settings.sourceCheckpointInterval().toNanos()
            + (stripeWidth > MAX_NARROW_STRIPE_WIDTH ? extensionNanos : 0);
    // The output of one source tick arrives as a burst, which one checkpoint should cover.
    long burstNanos =
        Math.max(stripeWidth * BURST_NANOS_PER_MEMBER, shardsPerServer * BURST_NANOS_PER_SHARD);
    long minDownstreamNanos =
        Math.max(burstNanos, settings.downstreamCheckpointInterval().toNanos());
    long ticksPerSourceTick = Math.max(2, sourceNanos / minDownstreamNanos);
    long downstreamNanos = sourceNanos / ticksPerSourceTick;
    // An exact multiple keeps the two schedules in phase.
    return new CheckpointIntervals(
        downstreamNanos * ticksPerSourceTick,
        downstreamNanos,
        Math.max(downstreamNanos * 9 / 10, Math.min(2 * extensionNanos, MAX_FAN_OUT_NANOS)));
  }
}
