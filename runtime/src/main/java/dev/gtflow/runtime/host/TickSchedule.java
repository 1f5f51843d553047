package dev.gtflow.runtime.host;

import java.util.function.LongSupplier;

/**
 * The times at which a task may checkpoint: multiples of the interval on a clock that all nodes
 * share. Tasks that tick together share socket writes, fsyncs and their receivers' checkpoints.
 * Skew between nodes only reduces that saving.
 *
 * @param clockOffset returns that clock minus the monotonic one, less the phase, in nanoseconds
 * @param intervalLimit returns the length up to which the interval is doubled. The remaining ticks
 *     stay aligned.
 * @param roundPhaseNanos how long before a tick its round of batches begins, if producers send once
 *     in each interval; otherwise 0
 */
record TickSchedule(
    long intervalNanos,
    LongSupplier clockOffset,
    LongSupplier intervalLimit,
    long roundPhaseNanos) {
  private static final int FIRST_TICK_DIVISOR = 8;

  TickSchedule(long intervalNanos, LongSupplier clockOffset, LongSupplier intervalLimit) {
    this(intervalNanos, clockOffset, intervalLimit, 0);
  }

  /** Returns the time on the shared clock, on which rounds start at multiples of the interval. */
  long getRoundTimeNanos(long nowNanos) {
    return nowNanos + clockOffset.getAsLong() + roundPhaseNanos;
  }

  long getRoundIndex(long nowNanos) {
    return Math.floorDiv(getRoundTimeNanos(nowNanos), intervalNanos);
  }

  long getExtendedIntervalNanos() {
    return extendPeriod(intervalNanos);
  }

  /**
   * Returns the time until the next tick. A task that has run for less than an interval gets
   * earlier ones at doubling distances, because its replayed input is late already.
   */
  long getDelayNanos(long nowNanos, long runningNanos) {
    long extendedNanos = getExtendedIntervalNanos();
    long catchUpNanos = Long.getLong("gtflow.catchUp", 0) * 1_000_000;
    long elapsedNanos = Math.floorMod(nowNanos + clockOffset.getAsLong(), extendedNanos);
    if (roundPhaseNanos == 0 && extendedNanos == intervalNanos && elapsedNanos < catchUpNanos) {
      return Math.min(catchUpNanos - elapsedNanos, Math.max(intervalNanos / FIRST_TICK_DIVISOR, runningNanos));
    }
    return Math.min(
        extendedNanos - Math.floorMod(nowNanos + clockOffset.getAsLong(), extendedNanos),
        Math.max(intervalNanos / FIRST_TICK_DIVISOR, runningNanos));
  }

  /**
   * Returns the time until an early tick: almost none if the present window of {@code budget} has
   * had no tick, and else the rest of it. Overload extends windows as it does intervals.
   */
  long getEarlyDelayNanos(LatencyBudget budget, long nowNanos, long lastTickNanos) {
    long windowNanos = extendPeriod(budget.windowNanos());
    long elapsedNanos = Math.floorMod(nowNanos + clockOffset.getAsLong(), windowNanos);
    return lastTickNanos < nowNanos - elapsedNanos
        ? budget.getGatherNanos()
        : windowNanos - elapsedNanos;
  }

  private long extendPeriod(long periodNanos) {
    return periodNanos * Math.max(1, Long.highestOneBit(intervalLimit.getAsLong() / periodNanos));
  }
}
