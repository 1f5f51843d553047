package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FanInLimitsTest {
  private final FanInLimits limits = new FanInLimits();

  @ParameterizedTest
  @CsvSource({"0, 2, 0", "20, 819, 1", "10000, 6, 500", "100000, 6, 1000"})
  void moreSendersGetFewerBatchesAndRetries(int senderCount, int batchCount, long retryMillis) {
    limits.recordSenderCount(senderCount);

    assertThat(limits.getMaxSmallBatchCount()).isEqualTo(batchCount);
    assertThat(limits.getMinRetryNanos()).isEqualTo(MILLISECONDS.toNanos(retryMillis));
  }

  @Test
  void senderCountSurvivesARefusalAndDecreasesGradually() {
    limits.recordSenderCount(8_000);
    limits.recordSenderCount(0);
    assertThat(limits.getSenderCount()).isEqualTo(8_000);

    limits.recordSenderCount(3);
    assertThat(limits.getSenderCount()).isEqualTo(7_000);

    for (int report = 0; report < 60; report++) {
      limits.recordSenderCount(3);
    }
    assertThat(limits.getSenderCount()).isEqualTo(3);
  }
}
