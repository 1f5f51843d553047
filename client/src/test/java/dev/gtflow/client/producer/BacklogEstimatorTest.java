package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** The producer appends one record per second. */
class BacklogEstimatorTest {
  private final BacklogEstimator estimator = new BacklogEstimator();
  private long nowSeconds;

  @Test
  void reportsAQueueOnlyWhileItPersists() {
    runWithQueue(3, 6);
    assertThat(getBacklogNanos()).isZero();

    runWithQueue(10, 6);
    assertThat(getBacklogNanos()).isEqualTo(SECONDS.toNanos(5));

    runWithQueue(1, 1);
    assertThat(getBacklogNanos()).isZero();
  }

  @Test
  void aLongCheckpointIntervalIsNoBacklog() {
    for (int checkpoint = 0; checkpoint < 5; checkpoint++) {
      appendRecords(3);
      runWithQueue(1, 1);
      assertThat(getBacklogNanos()).isZero();
    }
  }

  @Test
  void aStallAndTheReplayAfterItAreNoBacklog() {
    runWithQueue(20, 6);
    appendRecords(10);
    assertThat(getBacklogNanos()).isZero();

    runWithQueue(2, 10);
    assertThat(getBacklogNanos()).isZero();
  }

  private void runWithQueue(int seconds, int unacknowledgedCount) {
    for (int second = 0; second < seconds; second++) {
      appendRecords(1);
      estimator.recordAdvance(SECONDS.toNanos(nowSeconds), nowSeconds - unacknowledgedCount);
    }
  }

  private void appendRecords(int recordCount) {
    for (int index = 0; index < recordCount; index++) {
      nowSeconds++;
      estimator.recordAppend(SECONDS.toNanos(nowSeconds), nowSeconds);
    }
  }

  private long getBacklogNanos() {
    return estimator.getBacklogNanos(SECONDS.toNanos(nowSeconds));
  }
}
