package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.admin.AdminClient;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.wire.FormatLevel;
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

  @Test
  void votersOfAnUpgradedClusterChangeOnlyAfterFinalize() {
    SimulatedCluster cluster = new SimulatedCluster(simulator, ClusterShape.createSmallest(5));
    for (int formatLevel : List.of(FormatLevel.V2, FormatLevel.CURRENT)) {
      restartServers(cluster, "aaabc", formatLevel);
      simulator.runFor(TIMEOUT);
      assertThat(countVoters(cluster)).isEqualTo(5);
    }

    simulator.await(cluster.startAdminClient().finalizeUpgrade(), TIMEOUT);
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(countVoters(cluster)).isEqualTo(3);
    assertThat(cluster.getServers()).allMatch(SimulatedNode::isConnected);
  }

  @Test
  void statusAsksToWaitOnlyWhileAServerIsDownBeforeFinalize() {
    SimulatedCluster cluster = new SimulatedCluster(simulator, ClusterShape.createSmallest(4));
    for (int formatLevel : List.of(FormatLevel.V2, FormatLevel.CURRENT)) {
      restartServers(cluster, "abcc", formatLevel);
      simulator.runFor(TIMEOUT);
    }
    AdminClient admin = cluster.startAdminClient();

    ClusterStatus status = simulator.await(admin.getStatus(), TIMEOUT);
    assertThat(status.tolerance().present()).isZero();
    assertThat(status.warnings()).singleElement().asString().contains("runs several servers");

    cluster.getServers().get(0).getProcess().kill();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(simulator.await(admin.getStatus(), TIMEOUT).warnings())
        .anyMatch(warning -> warning.startsWith("fault tolerance is 0 instead of 1 until"));

    cluster.getServers().get(0).ensureRunning();
    simulator.runFor(TIMEOUT);
    simulator.await(admin.finalizeUpgrade(), TIMEOUT);
    simulator.runFor(TIMEOUT);
    assertThat(simulator.await(admin.getStatus(), TIMEOUT).warnings()).isEmpty();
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
    restartServers(workload.getCluster(), layout, FormatLevel.CURRENT);
    workload.awaitOperation("the restart", workload.getCluster().waitUntilServersConnected());
    workload.resumeInput();
    workload.finishInput(TIMEOUT);
    return workload;
  }

  private static void restartServers(SimulatedCluster cluster, String layout, int formatLevel) {
    for (int index = 0; index < layout.length(); index++) {
      SimulatedNode server = cluster.getServers().get(index);
      server.setPlacement(layout.substring(index, index + 1), NodeProfile.DEFAULT);
      server.setFormatLevel(formatLevel);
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

  private static long countVoters(SimulatedCluster cluster) {
    return cluster.getServers().stream()
        .filter(server -> server.getNode().getControl().isVoter())
        .count();
  }
}
