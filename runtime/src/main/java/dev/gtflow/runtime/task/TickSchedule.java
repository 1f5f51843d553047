package dev.gtflow.runtime.task;

/**
 * The times at which a task may checkpoint: multiples of the interval on the wall clock. Tasks that
 * tick together share socket writes, fsyncs and their receivers' checkpoints. Clock skew between
 * nodes only reduces that saving.
 *
 * @param wallClockOffsetNanos the wall clock minus the monotonic clock, when the node started, less
 *     the phase
 */
record TickSchedule(long intervalNanos, long wallClockOffsetNanos) {
  private static final int FIRST_TICK_DIVISOR = 8;

  /**
   * Returns the time until the next tick. A task that has run for less than an interval gets
   * earlier ones at doubling distances, because its replayed input is late already.
   */
  long getDelayNanos(long nowNanos, long runningNanos) {
    return Math.min(
        intervalNanos - Math.floorMod(nowNanos + wallClockOffsetNanos, intervalNanos),
        Math.max(intervalNanos / FIRST_TICK_DIVISOR, runningNanos));
  }
}
