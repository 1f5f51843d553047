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

  /** How far the clock of a client may be ahead without being evidence of a wrong cluster time. */
  private static final long MAX_CLIENT_LEAD_MILLIS = 5_000;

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
    boolean isFutureTime = timeMillis > now.timeMillis() + MAX_CLIENT_LEAD_MILLIS;
    boolean hasOccurredLater = false;
    for (int index = readings.size() - 2; index >= 0; index--) {
      ClockReading start = readings.get(index);
      ClockReading next = readings.get(index + 1);
      hasOccurredLater |= !isFutureTime && next.timeMillis() <= timeMillis;
      long steadyMillis = timeMillis - getOffsetMillis(start);
      // Either this period or now has the wrong time. The requested time indicates which.
      if (start.timeMillis() > Math.max(timeMillis, now.timeMillis())) {
        if (hasOccurredLater) {
          continue;
        }
        // Records from before format level 3 precede the first reading.
        steadyMillis = index == 0 ? steadyMillis : start.steadyMillis();
      }
      if (steadyMillis <= next.steadyMillis()) {
        earliestMillis = Math.min(earliestMillis, steadyMillis);
      }
    }
    return earliestMillis;
  }

  /**
   * Returns the steady time of the records whose age is {@code ageMillis}. An outage counts less by
   * as much as the clocks were set back: a later step may correct the clocks that measured it, and
   * the restart may have undone an earlier one.
   */
  public long computeSteadyMillisAtAge(long ageMillis, ClockReading now) {
    long steadyMillis = now.steadyMillis() - ageMillis;
    long deductedMillis = 0;
    for (int index = outages.size() - 1; index >= 0; index--) {
      Outage outage = outages.get(index);
      if (steadyMillis - deductedMillis >= outage.end().steadyMillis()) {
        break;
      }
      long correctionMillis = computeBackwardStepMillis(outage.end(), now) - deductedMillis;
      deductedMillis += Math.max(0, Math.min(correctionMillis, outage.durationMillis()));
    }
    return steadyMillis - deductedMillis;
  }

  /** Returns the greatest offset up to {@code instant} minus the least one from then on. */
  private long computeBackwardStepMillis(ClockReading instant, ClockReading now) {
    long maxOffsetMillis = getOffsetMillis(instant);
    long minOffsetMillis = Math.min(maxOffsetMillis, getOffsetMillis(now));
    for (ClockReading start : readings) {
      if (start.steadyMillis() <= instant.steadyMillis()) {
        maxOffsetMillis = Math.max(maxOffsetMillis, getOffsetMillis(start));
      } else {
        minOffsetMillis = Math.min(minOffsetMillis, getOffsetMillis(start));
      }
    }
    return maxOffsetMillis - minOffsetMillis;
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
