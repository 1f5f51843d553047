package dev.gtflow.runtime.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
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
        meter.takeSample(new TaskId(1, 0, 0), 1, 2, MILLISECONDS.toNanos(250), isStalled);

    assertThat(load.inputLagMillis()).isEqualTo(expectedMillis);
  }
}
