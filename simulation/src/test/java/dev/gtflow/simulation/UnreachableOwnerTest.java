package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.control.metadata.Failover;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class UnreachableOwnerTest {
  @Test
  void movesTasksOffNodeThatOnlyProducersCannotReach() {
    Simulator simulator = new Simulator(1);
    Workload workload =
        new Workload(
            simulator, ClusterShape.createDefault(5, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(5));
    SimulatedNode owner =
        Collections.max(
            workload.getCluster().getNodes(),
            Comparator.comparingLong(UnreachableOwnerTest::countSourceRecords));
    simulator
        .getNetwork()
        .partition(
            List.of(owner.getAddress()),
            workload.getProducers().stream().map(ProducerClient::getAddress).toList());

    workload.runFor(Duration.ofSeconds(11));
    assertThat(fetchWarnings(workload))
        .singleElement()
        .asString()
        .startsWith(owner.getId() + ": a client cannot reach it");
    workload.finishInput(Duration.ofSeconds(30 - 11));

    assertThat(workload.verifyStoredOutput()).isPositive();
    assertThat(owner.getNode().getControl().getRecentFailovers())
        .extracting(Failover::nodeId)
        .containsExactly(owner.getId());
    workload.runFor(Duration.ofSeconds(6));
    assertThat(fetchWarnings(workload)).isEmpty();
  }

  private static List<String> fetchWarnings(Workload workload) {
    var status = workload.getAdmin().getStatus();
    workload.awaitOperation("status", status);
    return status.join().warnings();
  }

  private static long countSourceRecords(SimulatedNode node) {
    return node.getNode().getTaskStatuses().stream()
        .filter(status -> status.task().groupId() == 0)
        .mapToLong(TaskStatus::processedRecordCount)
        .sum();
  }
}
