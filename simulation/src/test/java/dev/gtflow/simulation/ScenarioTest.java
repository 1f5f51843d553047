package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Execution(ExecutionMode.CONCURRENT)
class ScenarioTest {
  private static final Duration WARM_UP = Duration.ofSeconds(3);
  private static final Duration RESUME_TIMEOUT = Duration.ofSeconds(10);

  @ParameterizedTest
  @ValueSource(ints = {3, 5, 9, 25})
  void resumesAfterAMinorityIsDestroyedAndAgainAfterRepair(int machineCount) {
    Simulator simulator = new Simulator(machineCount);
    Workload workload =
        new Workload(
            simulator,
            ClusterShape.createDefault(machineCount, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    FaultInjector injector = new FaultInjector(simulator, workload);
    List<SimulatedNode> servers = workload.getCluster().getServers();
    int minority = (machineCount - 1) / 2;
    workload.awaitCommand();

    for (int round = 0; round < 2; round++) {
      workload.resumeInput();
      injector.repairCluster();
      workload.runFor(WARM_UP);
      injector.destroyMachines(servers.subList(round * minority, (round + 1) * minority));
      workload.finishInput(RESUME_TIMEOUT);
    }

    assertThat(workload.verifyStoredOutput()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4})
  void otherTasksKeepCheckpointingWhileOneNodeIsPaused(int pausedIndex) {
    Simulator simulator = new Simulator(pausedIndex);
    Workload workload =
        new Workload(simulator, ClusterShape.createDefault(5, Duration.ofSeconds(30)));
    workload.awaitCommand();
    workload.runFor(WARM_UP);
    List<SimulatedNode> otherNodes = new ArrayList<>(workload.getCluster().getNodes());
    SimulatedNode pausedNode = otherNodes.remove(pausedIndex);
    assertThat(pausedNode.getNode().getTaskStatuses())
        .anyMatch(task -> task.processedRecordCount() > 0);

    // The ledger has one task, in group 1. Its output cannot grow while that task is paused.
    Sink sink =
        pausedNode.getNode().getTaskStatuses().stream().anyMatch(task -> task.task().groupId() == 1)
            ? Sink.STAMPED
            : Sink.LEDGER;
    pausedNode.getProcess().pause();
    for (int step = 0; step < 5; step++) {
      long recordCount = workload.getRecordCount(sink);
      workload.runFor(Duration.ofSeconds(2));
      assertThat(workload.getRecordCount(sink)).isGreaterThan(recordCount);
      assertThat(otherNodes)
          .flatExtracting(node -> node.getNode().getTaskStatuses())

          // A task without checkpoints acknowledges only after its receivers, by design.
          .filteredOn(task -> task.checkpointCount() > 0)
          .isNotEmpty()
          .allMatch(task -> task.lagMillis() < 500);
    }
    pausedNode.getProcess().resume();

    workload.finishInput(RESUME_TIMEOUT);
    assertThat(workload.verifyStoredOutput()).isPositive();
  }
}
