package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LingerPolicyTest {
  @ParameterizedTest
  @CsvSource({
    "15000000, 3, 8, 50",
    "15000000, 3, 10000, 50",
    "12000, 3, 8, 100",
    "12000, 3, 10000, 250",
    "12000, 3, 30000, 500",
    "15000000, 300, 8, 250",
    "1000000, 1000, 100, 500"
  })
  void onlySmallBatchesWaitLonger(
      int bytesPerSecond, int nodeCount, int senderCount, long expectedMillis) {
    LingerPolicy policy = new LingerPolicy();
    policy.recordAppend(0, 1);
    policy.recordAppend(SECONDS.toNanos(1), bytesPerSecond);
    policy.setSenderCount(senderCount);

    assertThat(policy.computeLingerNanos(nodeCount))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"10000, 250, 250", "10000, 200, 200", "30000, 200, 400", "10000, 1000, 250"})
  void aLongLingerStaysInPhaseWithTheCheckpointInterval(
      int senderCount, long intervalMillis, long expectedMillis) {
    LingerPolicy policy = new LingerPolicy();
    policy.recordAppend(0, 1);
    policy.recordAppend(SECONDS.toNanos(1), 12_000);
    policy.setSenderCount(senderCount);
    policy.setCheckpointIntervalNanos(MILLISECONDS.toNanos(intervalMillis));

    assertThat(policy.computeLingerNanos(3)).isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({"3, 350, 50", "300, 350, 350", "1000, 200, 400", "300, 10000, 250", "300, 0, 250"})
  void wideFanOutFollowsTheCheckpointInterval(
      int nodeCount, long intervalMillis, long expectedMillis) {
    LingerPolicy policy = new LingerPolicy();
    policy.recordAppend(0, 1);
    policy.recordAppend(SECONDS.toNanos(1), 15_000_000);
    policy.setCheckpointIntervalNanos(MILLISECONDS.toNanos(intervalMillis));

    assertThat(policy.computeLingerNanos(nodeCount))
        .isEqualTo(MILLISECONDS.toNanos(expectedMillis));
  }

  @ParameterizedTest
  @CsvSource({
    "20, 8, 0, 8",
    "1, 0, 0, 0",
    "20, 1000, 0, 50",
    "5000, 8, 0, 100",
    "0, 1200, 3300, 500"
  })
  void aLatencyTargetAndTheServersClientsMoveTheLimit(
      long latencyMillis, int senderCount, int clientCount, long expectedMillis) {
    LingerPolicy policy = new LingerPolicy();
    policy.recordAppend(0, 1);
    policy.recordAppend(SECONDS.toNanos(1), 12_000);
    policy.setLatencyMillis(latencyMillis);
    policy.setSenderCount(senderCount);
    policy.setClientCount(clientCount);

    assertThat(policy.computeLingerNanos(3) / MILLISECONDS.toNanos(1)).isEqualTo(expectedMillis);
  }
}
