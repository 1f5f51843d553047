package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Random faults rarely lose a checkpoint that was in flight during a query. These always do. */
class QueryRollbackTest {
  private static final Duration HANG_DURATION = Duration.ofSeconds(2);

  @Test
  void noAnswerIsRolledBackByAPowerLossWhileAllDisksHang() {
    Workload workload =
        new Workload(new Simulator(1), ClusterShape.createDefault(3, Duration.ofSeconds(3)));
    workload.enableQueries();
    workload.awaitCommand();

    for (int round = 0; round < 3; round++) {
      workload.runFor(Duration.ofSeconds(10));
      workload
          .getCluster()
          .getNodes()
          .forEach(node -> node.getProcess().getDisk().hangFor(HANG_DURATION));
      workload.runFor(HANG_DURATION.dividedBy(2));
      workload.getCluster().getNodes().forEach(node -> node.getProcess().losePower());
      workload.runFor(HANG_DURATION);
      workload.getCluster().getNodes().forEach(SimulatedNode::ensureRunning);
    }

    workload.finishInput(FaultSchedule.PROGRESS_TIMEOUT);
    assertThat(workload.verifyStoredOutput()).isPositive();
    workload.verifyQueries();
  }
}
