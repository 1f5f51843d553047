package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.runtime.spec.TaskSettings;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
  @ParameterizedTest
  @CsvSource({
    "12,3,3,250,8",
    "18,9,9,250,4",
    "25,25,25,250,2",
    "400,9,9,250,4",
    "400,25,25,500,4",
    "1000,1000,64,250,2",
    "2000,1000,64,500,4",
    "1000,1000,5,250,8"
  })
  void intervalsAreTheBaseTimesAPowerOfTwo(
      int taskCount, int serverCount, int stripeWidth, long sourceMillis, int ticksPerSourceTick) {
    CheckpointSchedule schedule =
        CheckpointSchedule.computeSchedule(
            TaskSettings.DEFAULT, taskCount, serverCount, stripeWidth, /* isRelayed= */ false);

    assertThat(schedule.sourceNanos()).isEqualTo(MILLISECONDS.toNanos(sourceMillis));
    assertThat(schedule.downstreamNanos() * ticksPerSourceTick).isEqualTo(schedule.sourceNanos());
  }

  @ParameterizedTest
  @CsvSource({"false,500,500", "true,200,200"})
  void relaysKeepTheIntervalsOfAWideStripeShort(
      boolean isRelayed, long sourceMillis, long downstreamMillis) {
    CheckpointSchedule schedule =
        CheckpointSchedule.computeSchedule(TaskSettings.DEFAULT, 400, 400, 256, isRelayed);

    assertThat(schedule.sourceNanos()).isEqualTo(MILLISECONDS.toNanos(sourceMillis));
    assertThat(schedule.downstreamNanos()).isEqualTo(MILLISECONDS.toNanos(downstreamMillis));
  }

  @ParameterizedTest
  @CsvSource({"256,100,250", "256,400,500", "256,800,1000", "256,20000,2000", "9,800,250"})
  void slowCommitsOfAWideStripeExtendTheInterval(
      int stripeWidth, long commitMillis, long intervalMillis) {
    TickSchedule ticks =
        new TickSchedule(
            MILLISECONDS.toNanos(250),
            () -> 0,
            () ->
                CheckpointSchedule.computeIntervalLimitNanos(
                    stripeWidth, MILLISECONDS.toNanos(commitMillis)));

    assertThat(ticks.getExtendedIntervalNanos()).isEqualTo(MILLISECONDS.toNanos(intervalMillis));
  }
}
