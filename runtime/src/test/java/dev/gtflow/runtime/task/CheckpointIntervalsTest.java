package dev.gtflow.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointIntervalsTest {
  @ParameterizedTest
  @CsvSource({
    "12,3,3,250,50",
    "18,9,9,250,50",
    "25,25,25,268,134",
    "400,9,9,249,83",
    "400,25,25,500,100",
    "1000,1000,64,346,173",
    "1000,1000,5,250,50"
  })
  void scalesWithStripeWidthAndTasksPerMachine(
      int taskCount, int serverCount, int stripeWidth, long sourceMillis, long downstreamMillis) {
    CheckpointIntervals intervals =
        CheckpointIntervals.scaleToCluster(
            TaskSettings.DEFAULT, taskCount, serverCount, stripeWidth);

    assertThat(Duration.ofNanos(intervals.sourceNanos())).hasMillis(sourceMillis);
    assertThat(Duration.ofNanos(intervals.downstreamNanos())).hasMillis(downstreamMillis);
  }
}
