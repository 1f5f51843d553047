package dev.gtflow.protocol.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PhaseTimerTest {
  @Test
  void countsDurationsInPowerOfTwoBuckets() {
    Metrics metrics = new Metrics();
    PhaseTimer timer = new PhaseTimer(metrics, "append", "quorum");

    timer.recordNanos(900_000);
    timer.recordNanos(4_000_000);
    timer.recordNanos(7_900_000);

    assertThat(metrics.collectSamples())
        .map(sample -> sample.labels().get(sample.labels().size() - 1) + "=" + sample.value())
        .containsExactlyInAnyOrder("quorum=12800.0", "1=1.0", "8=2.0");
  }
}
