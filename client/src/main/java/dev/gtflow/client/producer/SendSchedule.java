package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * Rounds a linger down to a slot on the wall clock, so that producers share socket writes and the
 * nodes' wake-ups. The slots lead the tasks' checkpoints, which fall on round times.
 *
 * @param isWide whether there is one slot for each linger
 * @param checkpointIntervalNanos 0 if unknown, or if {@code lingerNanos} must not be exceeded
 */
public record SendSchedule(long lingerNanos, boolean isWide, long checkpointIntervalNanos) {
  private static final long SLOT_NANOS = MILLISECONDS.toNanos(50);
  private static final long LEAD_MILLIS = 20;

  /** Returns how long a batch that begins at {@code wallClockMillis} collects records. */
  public long computeDelayNanos(long wallClockMillis) {
    long gridNanos = Math.max(1, isWide ? lingerNanos : Math.min(lingerNanos, SLOT_NANOS));
    long nowNanos = MILLISECONDS.toNanos(wallClockMillis + LEAD_MILLIS);
    long delayNanos = lingerNanos - (nowNanos + lingerNanos) % gridNanos;
    return isSkipped(nowNanos + delayNanos) ? delayNanos + SLOT_NANOS : delayNanos;
  }

  /**
   * Records of a skipped slot still reach the same checkpoint. Both of the last two slots are used,
   * because a large last batch would delay that checkpoint.
   */
  private boolean isSkipped(long slotNanos) {
    if (lingerNanos != SLOT_NANOS || checkpointIntervalNanos == 0) {
      return false;
    }
    long laterSlotCount = Math.floorMod(SLOT_NANOS - slotNanos, checkpointIntervalNanos) / SLOT_NANOS;
    return laterSlotCount > 0 && laterSlotCount % 2 == 0;
  }
}
