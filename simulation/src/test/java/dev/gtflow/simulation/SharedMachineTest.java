package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Clusters in which a machine runs several servers. A layout has each server's machine label. */
class SharedMachineTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator = new Simulator(Long.getLong("firstSeed", 1));

  @ParameterizedTest
  @CsvSource({"aaabc, a", "abcc, c", "aabbcc, b", "aaabbcde, ab"})
  void survivesTheDestructionOfAMinorityOfMachines(String layout, String lostMachines) {
    Workload workload = startWorkload(layout);
    awaitReportedTolerance(workload, lostMachines.length());

    workload.resumeInput();
    workload.getCluster().destroyMachines(listServers(workload, lostMachines));

    workload.finishInput(TIMEOUT);
    workload.verifyStoredOutput();
    assertThat(getStatus(workload).tolerance().present()).isZero();
  }

  @Test
  void survivorsRestartAndRemoveTheServersOfTheLostMachine() {
    Workload workload = startWorkload("aaabc");
    awaitReportedTolerance(workload, 1);
    workload.resumeInput();
    workload.getCluster().destroyMachines(listServers(workload, "a"));
    listServers(workload, "bc").forEach(SimulatedNode::restartProcess);
    workload.finishInput(TIMEOUT);

    for (SimulatedNode server : listServers(workload, "a")) {
      workload.awaitOperation(
          "the removal",
          workload.getAdmin().changeNode(server.getId(), ChangeNode.Action.REMOVE, TIMEOUT));
    }

    workload.verifyStoredOutput();
  }

  @Test
  void machineThatReturnsWithEmptyDisksIsRepaired() {
    Workload workload = startWorkload("aaabc");
    awaitReportedTolerance(workload, 1);
    workload.resumeInput();
    workload
        .getCluster()
        .destroyMachines(listServers(workload, "a"))
        .forEach(SimulatedNode::ensureRunning);
    workload.finishInput(TIMEOUT);
    awaitReportedTolerance(workload, 1);

    workload.resumeInput();
    workload.getCluster().destroyMachines(listServers(workload, "b"));

    workload.finishInput(TIMEOUT);
    workload.verifyStoredOutput();
  }

  @Test
  void anotherServerOfTheMachineReplacesOneThatIsDown() {
    Workload workload = startWorkload("aabc");
    awaitReportedTolerance(workload, 1);
    for (SimulatedNode server : listServers(workload, "a")) {
      server.getProcess().kill();
      // The repair delay starts again with each move of a task.
      workload.runFor(StorageSettings.DEFAULT.repairDelay().multipliedBy(3));

      workload.resumeInput();
      listServers(workload, "b").get(0).getProcess().kill();

      workload.finishInput(TIMEOUT);
      workload.getCluster().getServers().forEach(SimulatedNode::ensureRunning);
      workload.awaitOperation("the restart", workload.getCluster().waitUntilServersConnected());
    }
    workload.verifyStoredOutput();
  }

  @ParameterizedTest
  @CsvSource({"aaaaa", "aaabb", "aabbc"})
  void toleratesAMinorityOfServersWhereNoMachineNeedsAQuota(String layout) {
    Workload workload = startWorkload(layout);
    workload.waitUntil("the repair", workload.getCluster()::isRepaired, TIMEOUT);

    workload.resumeInput();
    workload.getCluster().getServers().get(0).replaceDisk(simulator.createDisk());
    workload.getCluster().getServers().get(4).replaceDisk(simulator.createDisk());

    workload.finishInput(TIMEOUT);
    workload.verifyStoredOutput();
  }

  /** Stores output with one server on each machine, so that its segments must be migrated. */
  private Workload startWorkload(String layout) {
    Workload workload =
        new Workload(
            simulator,
            ClusterShape.createDefault(layout.length(), ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(1));
    workload.finishInput(TIMEOUT);
    restartServers(workload.getCluster(), layout);
    workload.awaitOperation("the restart", workload.getCluster().waitUntilServersConnected());
    workload.resumeInput();
    workload.finishInput(TIMEOUT);
    return workload;
  }

  private static void restartServers(SimulatedCluster cluster, String layout) {
    for (int index = 0; index < layout.length(); index++) {
      SimulatedNode server = cluster.getServers().get(index);
      server.setPlacement(layout.substring(index, index + 1), NodeProfile.DEFAULT);
      server.restartProcess();
    }
  }

  /** Returns as soon as {@code status} promises the tolerance. */
  private static void awaitReportedTolerance(Workload workload, int expected) {
    workload.waitUntil(
        "the repair", () -> getStatus(workload).tolerance().present() == expected, TIMEOUT);
    assertThat(getStatus(workload).tolerance().configured()).isEqualTo(expected);
  }

  private static ClusterStatus getStatus(Workload workload) {
    var status = workload.getAdmin().getStatus();
    workload.awaitOperation("status", status);
    return status.join();
  }

  private static List<SimulatedNode> listServers(Workload workload, String machines) {
    return workload.getCluster().getServers().stream()
        .filter(server -> machines.contains(server.getMachine()))
        .toList();
  }
}
