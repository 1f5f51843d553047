package dev.gtflow.runtime.sink;

import dev.gtflow.api.internal.plan.SinkClock;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.ClockSteps;
import java.util.List;
import java.util.stream.Stream;

/** Combines a job's {@link SinkClock} with the {@link ClockSteps} of its present cluster. */
public final class SinkClocks {
  private SinkClocks() {}

  /** Returns the clock for a backup at {@code cut}, whose history includes {@code steps}. */
  public static SinkClock cutClock(SinkClock clock, ClockSteps steps, ClockReading cut) {
    return clock.withCut(cut.steadyMillis(), extendHistory(clock, steps, cut));
  }

  /** Converts a time of day to the earliest time of {@code clock} that it may mean. */
  static long toEarliestJobMillis(
      SinkClock clock, ClockSteps steps, long timeMillis, ClockReading now) {
    List<ClockReading> history =
        extendHistory(clock, steps, now).stream()
            .map(reading -> new ClockReading(reading.timeMillis(), reading.jobMillis()))
            .toList();
    ClockReading jobNow =
        new ClockReading(now.timeMillis(), now.steadyMillis() + clock.offsetMillis());
    return new ClockSteps(history, List.of()).toEarliestSteadyMillis(timeMillis, jobNow);
  }

  private static List<SinkClock.Reading> extendHistory(
      SinkClock clock, ClockSteps steps, ClockReading end) {
    Stream<SinkClock.Reading> readings =
        Stream.concat(steps.readings().stream(), Stream.of(end))
            .map(
                reading ->
                    new SinkClock.Reading(
                        reading.timeMillis(), reading.steadyMillis() + clock.offsetMillis()));
    return Stream.concat(clock.history().stream(), readings).distinct().toList();
  }
}
