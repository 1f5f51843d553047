package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProducerBacklogTest {
  private long nowNanos;
  private final ProducerBacklog backlog = new ProducerBacklog(() -> nowNanos);

  @Test
  void limitsTheIntervalToAThirdOfTheBacklog() {
    receiveBatches(1000, SECONDS.toNanos(6), 0);

    assertThat(backlog.getIntervalLimitNanos()).isEqualTo(SECONDS.toNanos(2));
  }

  @Test
  void aBacklogCannotDelayAProducerThatIsCurrent() {
    receiveBatches(990, Long.MAX_VALUE, 10);

    assertThat(backlog.getIntervalLimitNanos()).isZero();
  }

  @Test
  void theLimitEndsWithTheBacklog() {
    receiveBatches(1000, SECONDS.toNanos(6), 0);
    receiveBatches(1000, 0, 0);

    assertThat(backlog.getIntervalLimitNanos()).isZero();
  }

  @Test
  void theLimitExpiresWithoutInput() {
    receiveBatches(1000, SECONDS.toNanos(6), 0);
    nowNanos += SECONDS.toNanos(4);
    assertThat(backlog.getIntervalLimitNanos()).isZero();

    backlog.recordBatch(1, 0);
    assertThat(backlog.getIntervalLimitNanos()).isZero();
  }

  /** Simulates 2 s of batches from one producer with a backlog and one without. */
  private void receiveBatches(int backloggedBytes, long backlogNanos, int otherBytes) {
    for (int index = 0; index < 20; index++) {
      nowNanos += MILLISECONDS.toNanos(100);
      backlog.recordBatch(backloggedBytes, backlogNanos);
      backlog.recordBatch(otherBytes, 0);
    }
  }
}
