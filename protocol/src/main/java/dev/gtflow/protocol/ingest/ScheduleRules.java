package dev.gtflow.protocol.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The rules of the checkpoint schedule that producers and tasks must agree on. See
 * journal/checkpoint-intervals.md.
 */
public final class ScheduleRules {
  /**
   * A producer that reaches more nodes than this sends once per tick, and takes longer to do so.
   */
  public static final int MAX_NARROW_FAN_OUT = 64;

  /** The longest interval of a task with a source, with default settings and no backlog. */
  public static final long MAX_NORMAL_INTERVAL_NANOS = MILLISECONDS.toNanos(500);

  public static final long MAX_EXTENDED_INTERVAL_NANOS = SECONDS.toNanos(3);

  /** Records that wait anyway may wait this fraction longer, for a fuller checkpoint or batch. */
  private static final int EXTENSION_DIVISOR = 3;

  private ScheduleRules() {}

  /** Returns the length up to which a backlog of {@code backlogNanos} doubles the intervals. */
  public static long computeIntervalLimitNanos(long backlogNanos) {
    return Math.min(MAX_EXTENDED_INTERVAL_NANOS, Math.max(0, backlogNanos) / EXTENSION_DIVISOR);
  }

  /** Returns how long a producer with a backlog of {@code backlogNanos} fills each batch. */
  public static long computeBacklogLingerNanos(long backlogNanos) {
    return computeIntervalLimitNanos(backlogNanos) / EXTENSION_DIVISOR;
  }

  /**
   * Returns the producers' share of a latency target. It is whole milliseconds, so that their sends
   * coincide.
   */
  public static long computeMaxLingerNanos(long latencyMillis) {
    return MILLISECONDS.toNanos(latencyMillis * 2 / 5);
  }

  public static boolean extendsIntervals(long backlogNanos) {
    return computeIntervalLimitNanos(backlogNanos) >= MAX_NORMAL_INTERVAL_NANOS;
  }
}
