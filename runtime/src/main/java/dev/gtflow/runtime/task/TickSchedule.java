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
  long getDelayNanos(long nowNanos) {
    return intervalNanos - Math.floorMod(nowNanos + wallClockOffsetNanos, intervalNanos);
  }
}
