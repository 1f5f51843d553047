package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.ReaderOptions;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All servers are restored from older copies of their disks, while the workers keep running. */
class RestoreScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator = new Simulator(1);
  private final Workload workload =
      new Workload(
          simulator, ClusterShape.createDefault(3, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
  private final SimulatedCluster cluster = workload.getCluster();
  private final List<SimulatedNode> servers = cluster.getServers();
  private final List<Throwable> haltCauses = new ArrayList<>();

  /** The worker's epochs exceed those that the restored controller assigns. */
  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void tasksThatMovedAfterTheCopyCannotWriteToTheRestoredLogs(int pauseSeconds) {
    SimulatedNode worker = startWorkerWithAllTasks();
    servers.get(0).getProcess().kill();
    workload.runFor(Duration.ofSeconds(5));
    List<SimulatedDisk> copies = copyDisks();
    for (int moveCount = 0; moveCount < 4; moveCount++) {
      for (TaskAssignment owner : worker.getView().getLocalAssignments()) {
        worker.getNode().getControl().getJobCatalog().restartTask(owner.task(), owner.epoch());
      }
      workload.runFor(Duration.ofSeconds(1));
    }
    stopServers(worker);
    worker.getProcess().pause();
    mountDisks(copies.subList(0, 2));
    simulator.runFor(Duration.ofSeconds(12 + pauseSeconds));
    worker.getProcess().resume();
    simulator.runFor(Duration.ofSeconds(5));

    assertThat(haltCauses).singleElement().asString().contains("restored from older copies");
    worker.ensureRunning();
    verifyNewInput();
  }

  /** The copies have all of the worker's metadata, and lack only log entries. */
  @Test
  void workerWithTheRestoredMetadataRecoversItsTasks() {
    SimulatedNode worker = startWorkerWithAllTasks();
    List<SimulatedDisk> copies = copyDisks();
    workload.runFor(Duration.ofSeconds(4));
    stopServers(worker);
    mountDisks(copies);

    verifyNewInput();
    assertThat(haltCauses).isEmpty();
    assertThat(worker.getView().getLocalAssignments()).isNotEmpty();
  }

  private SimulatedNode startWorkerWithAllTasks() {
    workload.awaitCommand();
    SimulatedNode worker = cluster.addWorker(0);
    workload.waitUntil("the worker's start", worker::isConnected, TIMEOUT);
    for (SimulatedNode server : servers) {
      workload.awaitOperation(
          "the drain",
          workload.getAdmin().changeNode(server.getId(), ChangeNode.Action.DRAIN, TIMEOUT));
    }
    workload.runFor(Duration.ofSeconds(3));
    return worker;
  }

  private List<SimulatedDisk> copyDisks() {
    return servers.stream().map(server -> server.getDisk().copy()).toList();
  }

  /** The clients stop last, so that the worker has appends to retransmit. */
  private void stopServers(SimulatedNode worker) {
    servers.forEach(server -> server.getProcess().kill());
    workload.runFor(Duration.ofSeconds(1));
    workload.stopClients();
    worker.getProcess().setHaltHandler(haltCauses::add);
  }

  private void mountDisks(List<SimulatedDisk> disks) {
    for (int index = 0; index < disks.size(); index++) {
      servers.get(index).replaceDisk(disks.get(index));
      servers.get(index).ensureRunning();
    }
  }

  private void verifyNewInput() {
    ClusterRestore restore = new ClusterRestore(simulator, workload);
    restore.sendRecords(100);
    assertThat(restore.readLedger(ReaderOptions.TO_END).events())
        .filteredOn(event -> event.key().startsWith("restored-"))
        .doesNotHaveDuplicates()
        .hasSize(100);
  }
}
