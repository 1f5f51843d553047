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

  /** How often the leader records the time while its offset is constant. */
  public static final long RECORD_INTERVAL_MILLIS = 600_000;

  /** The steady time between the last recorded reading and a crash, allowing for a late commit. */
  private static final long MAX_UNRECORDED_MILLIS = 2 * RECORD_INTERVAL_MILLIS;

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
      if (steadyMillis <= computePeriodEndMillis(start, next)) {
        earliestMillis = Math.min(earliestMillis, steadyMillis);
      }
    }
    return deductUndoneSteps(earliestMillis, timeMillis);
  }

  /**
   * Returns the greatest steady time of a record between {@code start} and {@code next}. A restart
   * continues from the last recorded reading, so slow clocks can set the steady time back.
   */
  private long computePeriodEndMillis(ClockReading start, ClockReading next) {
    long endMillis = next.steadyMillis();
    for (Outage outage : outages) {
      long recordedMillis = outage.end().steadyMillis() - outage.durationMillis();
      if (start.steadyMillis() <= recordedMillis && recordedMillis <= next.steadyMillis()) {
        endMillis = Math.max(endMillis, recordedMillis + MAX_UNRECORDED_MILLIS);
      }
    }
    return endMillis;
  }

  /**
   * Lowers {@code steadyMillis}, the conversion of {@code timeMillis}, by the part of each later
   * outage that may have been a correction of slow clocks.
   */
  private long deductUndoneSteps(long steadyMillis, long timeMillis) {
    long earliestMillis = steadyMillis;
    for (int index = outages.size() - 1; index >= 0; index--) {
      Outage outage = outages.get(index);
      if (earliestMillis < outage.end().steadyMillis()) {
        // A duration of 0 means that the clocks were set back by an unknown amount.
        boolean isStepUnknown =
            outages.subList(0, index).stream().anyMatch(earlier -> earlier.durationMillis() == 0);
        long stepMillis =
            isStepUnknown
                ? Long.MAX_VALUE
                : computeMaxOffsetMillis(outage.end()) - (timeMillis - earliestMillis);
        earliestMillis -= Math.max(0, Math.min(stepMillis, outage.durationMillis()));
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
    long minOffsetMillis = Math.min(getOffsetMillis(instant), getOffsetMillis(now));
    for (ClockReading start : readings) {
      if (start.steadyMillis() > instant.steadyMillis()) {
        minOffsetMillis = Math.min(minOffsetMillis, getOffsetMillis(start));
      }
    }
    return computeMaxOffsetMillis(instant) - minOffsetMillis;
  }

  /** Returns the greatest offset up to {@code instant}. */
  private long computeMaxOffsetMillis(ClockReading instant) {
    long maxOffsetMillis = getOffsetMillis(instant);
    for (ClockReading start : readings) {
      if (start.steadyMillis() <= instant.steadyMillis()) {
        maxOffsetMillis = Math.max(maxOffsetMillis, getOffsetMillis(start));
      }
    }
    return maxOffsetMillis;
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
