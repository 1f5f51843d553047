package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BacklogEstimatorTest {
  private final BacklogEstimator estimator = new BacklogEstimator(1000);
  private long nowNanos;

  @Test
  void aProducerWithFreeBufferSpaceHasNoBacklog() {
    appendBatches(50, 500, 900);

    assertThat(estimator.getBacklogNanos(nowNanos)).isZero();
  }

  @Test
  void followsTheTimeInWhichAFullBufferIsReplaced() {
    appendBatches(25, 500, 1000);
    assertThat(estimator.getBacklogNanos(nowNanos)).isEqualTo(SECONDS.toNanos(5));

    appendBatches(25, 10, 1000);
    assertThat(estimator.getBacklogNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(100));
  }

  @Test
  void aBurstInheritsNeitherAnEarlierBacklogNorIdleTime() {
    appendBatches(25, 500, 1000);
    appendBatches(1, 500, 300);
    assertThat(estimator.getBacklogNanos(nowNanos)).isZero();

    appendBatches(3, 10, 1000);
    assertThat(estimator.getBacklogNanos(nowNanos)).isEqualTo(MILLISECONDS.toNanos(20));
  }

  private void appendBatches(int batchCount, long intervalMillis, long bufferedBytes) {
    for (int index = 0; index < batchCount; index++) {
      nowNanos += MILLISECONDS.toNanos(intervalMillis);
      estimator.recordAppend(nowNanos, 100, bufferedBytes);
    }
  }
}
