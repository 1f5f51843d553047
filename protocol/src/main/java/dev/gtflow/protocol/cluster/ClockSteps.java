package dev.gtflow.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The periods between the steps of the cluster's time of day. A backward step makes some times
 * occur twice.
 *
 * @param readings the first reading of each period, oldest first
 * @param outages the outages of all nodes, oldest first
 */
public record ClockSteps(List<ClockReading> readings, List<Outage> outages) {
  public static final ClockSteps EMPTY = new ClockSteps(List.of(), List.of());

  private static final int MAX_PERIOD_COUNT = 64;
  private static final int MAX_OUTAGE_COUNT = 64;

  /**
   * Steady time that only wall clocks have measured.
   *
   * @param end the first reading after the restart
   */
  public record Outage(ClockReading end, long durationMillis) {}

  /** Begins a period at {@code next} if its offset is new. */
  public ClockSteps withReading(ClockReading next) {
    if (!readings.isEmpty()
        && getOffsetMillis(readings.get(readings.size() - 1)) == getOffsetMillis(next)) {
      return this;
    }
    List<ClockReading> starts = new ArrayList<>(readings);
    starts.add(next);
    if (starts.size() > MAX_PERIOD_COUNT) {
      mergeOldestPeriods(starts);
    }
    return new ClockSteps(List.copyOf(starts), outages);
  }

  /** Adds the outage between the {@code last} recorded reading and {@code next}. */
  public ClockSteps withOutage(ClockReading last, ClockReading next) {
    List<Outage> extended = new ArrayList<>(outages);
    extended.add(new Outage(next, next.steadyMillis() - last.steadyMillis()));
    if (extended.size() > MAX_OUTAGE_COUNT) {
      extended.remove(0);
    }
    return new ClockSteps(readings, List.copyOf(extended));
  }

  /** Returns a steady time at or before the first occurrence of {@code timeMillis}. */
  public long toEarliestSteadyMillis(long timeMillis, ClockReading now) {
    long earliestMillis = timeMillis - getOffsetMillis(now);
    for (int index = 0; index + 1 < readings.size(); index++) {
      ClockReading start = readings.get(index);
      long steadyMillis = timeMillis - getOffsetMillis(start);
      // A period in the future is skipped but stays stored, because now may be the wrong time.
      if (start.timeMillis() <= Math.max(timeMillis, now.timeMillis())
          && steadyMillis <= readings.get(index + 1).steadyMillis()) {
        earliestMillis = Math.min(earliestMillis, steadyMillis);
      }
    }
    return earliestMillis;
  }

  /**
   * Returns the steady time of the records whose age is {@code ageMillis}. An outage counts less by
   * as much as the clocks that measured it have since been set back.
   */
  public long computeSteadyMillisAtAge(long ageMillis, ClockReading now) {
    long steadyMillis = now.steadyMillis() - ageMillis;
    long deductedMillis = 0;
    for (int index = outages.size() - 1; index >= 0; index--) {
      Outage outage = outages.get(index);
      if (steadyMillis - deductedMillis >= outage.end().steadyMillis()) {
        break;
      }
      long correctionMillis = getOffsetMillis(outage.end()) - getOffsetMillis(now) - deductedMillis;
      deductedMillis += Math.max(0, Math.min(correctionMillis, outage.durationMillis()));
    }
    return steadyMillis - deductedMillis;
  }

  /**
   * A merged period has the greater offset. One that starts after most of its successors had wrong
   * clocks and is dropped instead, so that its offset does not spread to all later periods.
   */
  private static void mergeOldestPeriods(List<ClockReading> starts) {
    for (int index = 0; index < 2; index++) {
      long startMillis = starts.get(index).timeMillis();
      long earlierCount = starts.stream().filter(start -> start.timeMillis() < startMillis).count();
      if (earlierCount > MAX_PERIOD_COUNT * 3 / 4) {
        starts.remove(index);
        return;
      }
    }
    ClockReading oldest = starts.remove(0);
    long offsetMillis = Math.max(getOffsetMillis(oldest), getOffsetMillis(starts.get(0)));
    long timeMillis = Math.min(oldest.timeMillis(), starts.get(0).timeMillis());
    starts.set(0, new ClockReading(timeMillis, timeMillis - offsetMillis));
  }

  private static long getOffsetMillis(ClockReading reading) {
    return reading.timeMillis() - reading.steadyMillis();
  }
}
