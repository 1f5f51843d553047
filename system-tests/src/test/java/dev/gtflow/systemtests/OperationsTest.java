package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.wire.Bytes;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes that an operator makes under load, with and without a failure in the middle. */
@SlowTest
class OperationsTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  private final Random random = new Random(1);

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void upgradesStopsAndResumesJobThroughKills(boolean isFusionEnabled) throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(isFusionEnabled);
    Bytes jar = Bytes.wrap(Files.readAllBytes(Scenario.FLEET_JAR));
    for (FaultTarget target : List.of(FaultTarget.CONTROLLER, FaultTarget.WINDOW)) {
      completeThroughKill(
          scenario.job.getAdmin().upgradeJob("fleet", jar, UpgradeOptions.DEFAULT), target);
    }
    scenario.job.getAdmin().changeJob("fleet", ChangeJob.Action.STOP).join();
    scenario.faults.restartNodes(scenario.cluster.getNodes());
    completeThroughKill(
        scenario.job.getAdmin().changeJob("fleet", ChangeJob.Action.RESUME), FaultTarget.ANY);
    scenario.assertExactHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void repartitionsJobThroughKills(boolean isFusionEnabled) throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(isFusionEnabled);
    completeThroughKill(repartitionJob(5, 2), FaultTarget.CONTROLLER);
    completeThroughKill(repartitionJob(5, 4), FaultTarget.LEDGER);
    completeThroughKill(repartitionJob(2, 4), FaultTarget.WINDOW);
    ClusterStatus status = scenario.job.fetchStatus();
    assertThat(scenario.job.listTasks(status, "window")).hasSize(2);
    assertThat(scenario.job.listTasks(status, "ledger")).hasSize(4);
    scenario.assertProgress(scenario.faults.restartNodes(scenario.cluster.getNodes()));
    scenario.assertExactHistory();
  }

  @Test
  void restartsEveryNodeGracefully() throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(true);
    for (LocalNode node : scenario.cluster.getNodes()) {
      StallWindow window = scenario.faults.openWindow("SIGTERM", node.id());
      ProcessHandle process = scenario.cluster.findProcess(node).orElseThrow();
      process.destroy();
      process.onExit().get(Scenario.PROGRESS_LIMIT.toSeconds(), TimeUnit.SECONDS);
      scenario.assertProgress(window);
      scenario.assertProgress(scenario.faults.startNodes(List.of(node)));
      scenario.waitForFullTolerance();
    }
    scenario.assertExactHistory();
  }

  @Test
  void toleratesMinorityOfMachinesThatRemainAfterRemovals() throws Exception {
    scenario.startCluster(5);
    scenario.startSteadyLoad(true);
    List<LocalNode> controller = scenario.faults.selectNodes(FaultTarget.CONTROLLER, 1);
    removeNode(controller.get(0));
    scenario.faults.destroyNodes(controller);
    List<LocalNode> failed = scenario.faults.selectNodes(FaultTarget.ANY, 1);
    scenario.faults.destroyNodes(failed);
    removeNode(failed.get(0));
    scenario.assertProgress(
        scenario.faults.destroyNodes(scenario.faults.selectNodes(FaultTarget.ANY, 1)));
    scenario.assertExactHistory();
  }

  @Test
  void toleratesLossOfTwoBootstrapVotersAfterTwoMachinesJoin() throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(true);
    List<LocalNode> added = List.of(describeNewServer("added-0"), describeNewServer("added-1"));
    try {
      scenario.assertProgress(scenario.faults.startNodes(added));
      scenario.waitUntil(
          "a tolerance of 2",
          Scenario.REPAIR_TIMEOUT,
          () -> scenario.job.fetchStatus().tolerance().present() == 2);
      scenario.assertProgress(
          scenario.faults.destroyNodes(scenario.faults.selectNodes(FaultTarget.ANY, 2)));
      scenario.assertExactHistory();
    } finally {
      scenario.cluster.killNodes(added);
    }
  }

  private LocalNode describeNewServer(String id) {
    LocalNode firstServer = scenario.cluster.getNodes().get(0);
    int port = ClusterLayout.withFreePorts(1, 1).basePort();
    return new LocalNode(
        id,
        id,
        firstServer.role(),
        port,
        port + 1,
        port + 2,
        firstServer.dataDirectory().resolveSibling(id),
        firstServer.logFile().resolveSibling(id + ".log"));
  }

  private CompletableFuture<Void> repartitionJob(int partitionCount, int ledgerPartitionCount) {
    return scenario
        .job
        .getAdmin()
        .repartitionJob(
            "fleet", Optional.of(partitionCount), Map.of("ledger", ledgerPartitionCount));
  }

  private void removeNode(LocalNode node) throws Exception {
    StallWindow window = scenario.faults.openWindow("remove", node.id());
    scenario
        .job
        .getAdmin()
        .changeNode(node.id(), ChangeNode.Action.REMOVE, Scenario.REPAIR_TIMEOUT)
        .join();
    scenario.assertProgress(window);
  }

  private void completeThroughKill(CompletableFuture<Void> operation, FaultTarget target)
      throws Exception {
    List<LocalNode> nodes = scenario.faults.selectNodes(target, 1);
    Thread.sleep(random.nextInt(700));
    StallWindow window = scenario.faults.killNodes(nodes);
    operation.join();
    scenario.assertProgress(window);
    scenario.faults.startNodes(nodes);
    scenario.waitForFullTolerance();
  }
}
