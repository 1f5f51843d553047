package dev.gtflow.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The periods between the steps of the cluster's time of day. A backward step makes some times
 * occur twice.
 *
 * @param readings the first reading of each period, oldest first
 */
public record ClockSteps(List<ClockReading> readings) {
  public static final ClockSteps EMPTY = new ClockSteps(List.of());

  private static final int MAX_PERIOD_COUNT = 64;

  /** Begins a period at {@code next} if its offset is new. */
  public ClockSteps withReading(ClockReading next) {
    if (!readings.isEmpty()
        && getOffsetMillis(readings.get(readings.size() - 1)) == getOffsetMillis(next)) {
      return this;
    }
    List<ClockReading> starts = new ArrayList<>(readings);
    // A period that now lies wholly in the future never had the correct time.
    starts.removeIf(start -> start.timeMillis() > next.timeMillis());
    starts.add(next);
    if (starts.size() > MAX_PERIOD_COUNT) {
      ClockReading oldest = starts.remove(0);
      long offsetMillis = Math.max(getOffsetMillis(oldest), getOffsetMillis(starts.get(0)));
      starts.set(0, new ClockReading(oldest.timeMillis(), oldest.timeMillis() - offsetMillis));
    }
    return new ClockSteps(List.copyOf(starts));
  }

  /**
   * Returns a steady time at or before the first occurrence of {@code timeMillis}.
   *
   * @param offsetMillis the present time of day minus the steady time
   */
  public long toEarliestSteadyMillis(long timeMillis, long offsetMillis) {
    long earliestMillis = timeMillis - offsetMillis;
    for (int index = 0; index + 1 < readings.size(); index++) {
      long steadyMillis = timeMillis - getOffsetMillis(readings.get(index));
      if (steadyMillis <= readings.get(index + 1).steadyMillis()) {
        earliestMillis = Math.min(earliestMillis, steadyMillis);
      }
    }
    return earliestMillis;
  }

  private static long getOffsetMillis(ClockReading reading) {
    return reading.timeMillis() - reading.steadyMillis();
  }
}
