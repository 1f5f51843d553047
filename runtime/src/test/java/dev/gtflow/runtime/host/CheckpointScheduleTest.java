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
            TaskSettings.DEFAULT, taskCount, serverCount, stripeWidth);

    assertThat(schedule.sourceNanos()).isEqualTo(MILLISECONDS.toNanos(sourceMillis));
    assertThat(schedule.downstreamNanos() * ticksPerSourceTick).isEqualTo(schedule.sourceNanos());
  }
}
