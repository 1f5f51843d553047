package dev.gtflow.protocol.cluster;

import java.util.ArrayList;
import java.util.List;

/**
 * The backward steps of the cluster's time of day, each of which makes some times occur twice.
 *
 * @param readings the reading just before each step, oldest first
 */
public record ClockSteps(List<ClockReading> readings) {
  public static final ClockSteps EMPTY = new ClockSteps(List.of());

  private static final int MAX_STEP_COUNT = 64;

  /** Adds the step between two consecutive readings, if it is backward. */
  public ClockSteps withStep(ClockReading previous, ClockReading next) {
    if (getOffsetMillis(next) >= getOffsetMillis(previous)) {
      return this;
    }
    List<ClockReading> steps = new ArrayList<>(readings);
    steps.add(mergeReadings(previous, next));
    if (steps.size() > MAX_STEP_COUNT) {
      ClockReading oldest = steps.remove(0);
      steps.set(0, mergeReadings(oldest, steps.get(0)));
    }
    return new ClockSteps(List.copyOf(steps));
  }

  /**
   * Returns a steady time at or before the first occurrence of {@code timeMillis}.
   *
   * @param offsetMillis the present time of day minus the steady time
   */
  public long toEarliestSteadyMillis(long timeMillis, long offsetMillis) {
    return timeMillis
        - readings.stream()
            .filter(reading -> reading.timeMillis() >= timeMillis)
            .mapToLong(ClockSteps::getOffsetMillis)
            .reduce(offsetMillis, Math::max);
  }

  /** Returns the later steady time with the greater offset. */
  private static ClockReading mergeReadings(ClockReading earlier, ClockReading later) {
    long offsetMillis = Math.max(getOffsetMillis(earlier), getOffsetMillis(later));
    return new ClockReading(later.steadyMillis() + offsetMillis, later.steadyMillis());
  }

  private static long getOffsetMillis(ClockReading reading) {
    return reading.timeMillis() - reading.steadyMillis();
  }
}
