package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.ingest.ScheduleRules;
import dev.gtflow.runtime.spec.TaskSettings;

/**
 * The checkpoint intervals of one job. Each is the configured interval times a power of two, so the
 * ticks of all tasks and producers coincide. A checkpoint costs two messages per member of its
 * stripe, whatever its size, so unless relays combine them, the intervals grow with the stripe
 * width and with the tasks per machine. See journal/checkpoint-intervals.md.
 *
 * @param phaseNanos how long after a multiple of the interval a tick falls. Producers send at round
 *     wall-clock times, and their batches should arrive just before a tick.
 */
record CheckpointSchedule(long sourceNanos, long downstreamNanos, long phaseNanos) {
  /** With narrow stripes, a longer source interval saves too little to pay for its latency. */
  private static final int MAX_NARROW_STRIPE_WIDTH = 16;

  /** Above this many shards per server and tick, wide stripes double the source interval. */
  private static final int MAX_UNSCALED_SHARD_COUNT = 64;

  private static final int MEMBERS_PER_BASE_INTERVAL = 128;

  private static final long BURST_NANOS_PER_MEMBER = MILLISECONDS.toNanos(4);

  static CheckpointSchedule computeSchedule(
      TaskSettings settings, int taskCount, int serverCount, int stripeWidth, boolean isRelayed) {
    long baseNanos = settings.sourceCheckpointInterval().toNanos();
    long phaseNanos = (taskCount > ScheduleRules.MAX_NARROW_FAN_OUT ? 2 : 1) * baseNanos / 5;
    if (isRelayed && stripeWidth > MAX_NARROW_STRIPE_WIDTH) {
      // The writes of a tick then do not depend on the stripe's width.
      // A large job's ticks wait for late batches, so they need no margin; see InputRounds.
      return new CheckpointSchedule(
          baseNanos, System.getProperty("gtflow.catchUp") == null ? baseNanos / 2 : baseNanos, taskCount > ScheduleRules.MAX_NARROW_FAN_OUT ? 0 : phaseNanos);
    }
    boolean hasManyShards =
        (long) taskCount * stripeWidth > (long) MAX_UNSCALED_SHARD_COUNT * serverCount;
    long sourceNanos =
        stripeWidth > MAX_NARROW_STRIPE_WIDTH && hasManyShards ? 2 * baseNanos : baseNanos;
    // The output of one source tick arrives as a burst, which one checkpoint should cover.
    long minNanos =
        Math.max(
            stripeWidth * BURST_NANOS_PER_MEMBER,
            settings.downstreamCheckpointInterval().toNanos());
    long downstreamNanos = baseNanos / Math.max(2, Long.highestOneBit(baseNanos / minNanos));
    // Bounds the frames that one task sends and receives in a second.
    long wideNanos = baseNanos * Integer.highestOneBit(stripeWidth / MEMBERS_PER_BASE_INTERVAL);
    return new CheckpointSchedule(
        Math.max(sourceNanos, Math.min(wideNanos, 2 * baseNanos)),
        Math.max(downstreamNanos, wideNanos),
        phaseNanos);
  }

  /**
   * Returns the length up to which commits that take {@code commitNanos} double the intervals. A
   * wide stripe's commit is slow because its members are busy with other commits, so starting them
   * faster than they end only lengthens the queues. A narrow one waits for its disks instead.
   */
  static long computeIntervalLimitNanos(int stripeWidth, long commitNanos) {
    return stripeWidth <= MAX_NARROW_STRIPE_WIDTH
        ? 0
        : Math.min(ScheduleRules.MAX_EXTENDED_INTERVAL_NANOS, commitNanos * 3 / 2);
  }
}
