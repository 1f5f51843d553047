package dev.gtflow.storage.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class DialLimiterTest {
  private final Simulator simulator = new Simulator(1);
  private final Map<Long, Integer> dialCountsByNanos = new HashMap<>();

  /**
   * A load report adds up three pauses, and 200 ms mark a node as slow. A handshake takes 20 ms.
   */
  @Test
  void dialsAWideStripeWithinASecondInBatchesThatPauseNoLoop() {
    DialLimiter limiter =
        new DialLimiter(
            simulator.startClient(Permission.ADMIN).getMainLoop(), new DialCounter(), 1);
    for (int index = 0; index < 256; index++) {
      assertThat(limiter.tryDial(new Member("server-" + index, 1))).isFalse();
    }

    simulator.runFor(Duration.ofSeconds(1));

    assertThat(dialCountsByNanos.values()).allMatch(dialCount -> 3 * 20 * dialCount < 200);
    assertThat(dialCountsByNanos.values().stream().mapToInt(Integer::intValue).sum())
        .isEqualTo(256);
  }

  private final class DialCounter implements FailureReporter {
    @Override
    public void reportUnresponsive(String nodeId) {
      dialCountsByNanos.merge(simulator.nowNanos(), 1, Integer::sum);
    }

    @Override
    public void reportCommitStall(TaskId task, long epoch) {}

    @Override
    public void requestNewEpoch(TaskId task, long epoch) {}

    @Override
    public boolean isSuspected(String nodeId) {
      return false;
    }
  }
}
