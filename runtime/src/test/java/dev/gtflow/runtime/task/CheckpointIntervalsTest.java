package dev.gtflow.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointIntervalsTest {
  @ParameterizedTest
  @CsvSource({"12,3,200,20", "25,25,218,109", "400,9,500,125", "1000,1000,296,148"})
  void scalesWithStripeWidthAndTasksPerMachine(
      int taskCount, int serverCount, long sourceMillis, long downstreamMillis) {
    TaskConfig config = TaskConfig.DEFAULT.withCheckpointInterval(Duration.ofMillis(200));

    CheckpointIntervals intervals =
        CheckpointIntervals.scaleToCluster(config, taskCount, serverCount);

    assertThat(Duration.ofNanos(intervals.sourceNanos())).hasMillis(sourceMillis);
    assertThat(Duration.ofNanos(intervals.downstreamNanos())).hasMillis(downstreamMillis);
  }
}
