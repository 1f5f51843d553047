package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.server.Node;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A moved task needs the controller only until its new segments are published. */
class ControllerPauseTest {
  private static final int TIMEOUT_MILLIS = 30_000;

  private final Simulator simulator = new Simulator(1);

  @ParameterizedTest
  @CsvSource({"0, 2300", "50, 0"})
  void pauseAfterPlannedMoveCostsAtMostOneElection(int pauseDelayMillis, int maxStallMillis) {
    Workload workload =
        new Workload(
            simulator, ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(5));
    SimulatedCluster cluster = workload.getCluster();
    cluster.addServer();
    Node target = cluster.getServers().get(3).getNode();
    measureMillisUntil(() -> !target.getControl().getClusterView().getLocalAssignments().isEmpty());
    simulator.runFor(Duration.ofMillis(pauseDelayMillis));

    cluster.findController().orElseThrow().getProcess().pause();

    assertThat(measureMillisUntil(() -> hasRunningTask(target)))
        .isLessThanOrEqualTo(maxStallMillis);
    workload.finishInput(Duration.ofMillis(TIMEOUT_MILLIS));
    assertThat(workload.verifyStoredOutput()).isPositive();
  }

  private int measureMillisUntil(BooleanSupplier condition) {
    int elapsedMillis = 0;
    while (!condition.getAsBoolean()) {
      assertThat(elapsedMillis).isLessThan(TIMEOUT_MILLIS);
      simulator.runFor(Duration.ofMillis(1));
      elapsedMillis++;
    }
    return elapsedMillis;
  }

  private static boolean hasRunningTask(Node node) {
    return node.getTaskStatuses().stream().anyMatch(status -> status.state() == TaskState.RUNNING);
  }
}
