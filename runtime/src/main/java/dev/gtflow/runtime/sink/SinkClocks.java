package dev.gtflow.runtime.sink;

import dev.gtflow.api.internal.plan.SinkClock;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.ClockSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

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
    List<ClockReading> readings = new ArrayList<>();
    List<ClockSteps.Outage> outages = new ArrayList<>();
    for (SinkClock.Reading entry : extendHistory(clock, steps, now)) {
      ClockReading reading = new ClockReading(entry.timeMillis(), entry.jobMillis());
      if (entry.outageMillis().isPresent()) {
        outages.add(new ClockSteps.Outage(reading, entry.outageMillis().get()));
      } else {
        readings.add(reading);
      }
    }
    ClockReading jobNow =
        new ClockReading(now.timeMillis(), now.steadyMillis() + clock.offsetMillis());
    return new ClockSteps(readings, outages).toEarliestSteadyMillis(timeMillis, jobNow);
  }

  private static List<SinkClock.Reading> extendHistory(
      SinkClock clock, ClockSteps steps, ClockReading end) {
    List<SinkClock.Reading> history = new ArrayList<>(clock.history());
    for (ClockReading start : steps.readings()) {
      history.add(toJobReading(clock, start, Optional.empty()));
    }
    history.add(toJobReading(clock, end, Optional.empty()));
    for (ClockSteps.Outage outage : steps.outages()) {
      history.add(toJobReading(clock, outage.end(), Optional.of(outage.durationMillis())));
    }
    return history.stream().distinct().toList();
  }

  private static SinkClock.Reading toJobReading(
      SinkClock clock, ClockReading reading, Optional<Long> outageMillis) {
    return new SinkClock.Reading(
        reading.timeMillis(), reading.steadyMillis() + clock.offsetMillis(), outageMillis);
  }
}
