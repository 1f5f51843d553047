package dev.gtflow.runtime.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.ThreadSample;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TaskMeterTest {
  @ParameterizedTest
  @CsvSource({"0, false, 250", "249, false, 250", "900, false, 900", "900, true, 0"})
  void reportsOnlyLagBeyondOneIntervalThatNoStallExplains(
      long lagMillis, boolean isStalled, long expectedMillis) {
    TaskMeter meter = new TaskMeter(0);
    meter.recordInput(1, 1023, MILLISECONDS.toNanos(lagMillis));

    TaskLoad load =
        meter.takeSample(new TaskId(1, 0, 0), 1, 2, MILLISECONDS.toNanos(250), isStalled, 0, 0);

    assertThat(load.inputLagMillis()).isEqualTo(expectedMillis);
  }

  @ParameterizedTest
  @CsvSource({"0, 200", "1500, 1000"})
  void waitForStateIsLoadOnlyWithABacklog(long queueLagMillis, int expectedPermille) {
    TaskMeter meter = new TaskMeter(0);
    meter.getTime().setActivity(Activity.COMPUTE, MILLISECONDS.toNanos(800));
    meter.getTime().takeSample(MILLISECONDS.toNanos(1000), ThreadSample.UNKNOWN, 0);

    TaskLoad load =
        meter.takeSample(
            new TaskId(1, 0, 0), 1, MILLISECONDS.toNanos(1000), 0, false, queueLagMillis, 0);

    assertThat(load.loadPermille()).isEqualTo(expectedPermille);
  }
}
