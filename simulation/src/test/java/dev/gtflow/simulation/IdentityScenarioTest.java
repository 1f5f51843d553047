package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.admin.ChangeNode;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.simulator.NetworkFaults;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator's mistakes with disks and addresses. The workload checks every record throughout. */
class IdentityScenarioTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator = new Simulator(1);
  private Workload workload;
  private SimulatedCluster cluster;
  private List<SimulatedNode> servers;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void twoUnmountedVolumesResumeWhenMounted(boolean isThirdServerDown) {
    startCluster(3);
    List<SimulatedDisk> volumes = servers.stream().map(SimulatedNode::getDisk).toList();
    if (isThirdServerDown) {
      servers.get(2).getProcess().kill();
    }
    mountDisk(0, simulator.createDisk());
    mountDisk(1, simulator.createDisk());
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(servers.get(0).isConnected())
        .as("has founded a cluster")
        .isEqualTo(isThirdServerDown);
    servers.get(2).ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(servers).noneMatch(SimulatedNode::isConnected);
    assertThat(simulator.await(cluster.startAdminClient().getStatus(), TIMEOUT).warnings())
        .anyMatch(warning -> warning.matches("server-1: .*the disk is empty.*"));

    mountDisk(0, volumes.get(0));
    mountDisk(1, volumes.get(1));

    verifyOutput();
  }

  /** The metadata does not change in between, so only the journals of the copies are old. */
  @Test
  void twoOldVolumesLeaveTheCurrentOnesUsable() {
    startCluster(3);
    workload.runFor(Duration.ofSeconds(3));
    List<SimulatedDisk> volumes = servers.stream().map(SimulatedNode::getDisk).toList();
    List<SimulatedDisk> copies = volumes.stream().map(SimulatedDisk::copy).toList();
    long metadataIndex = servers.get(0).getNode().getControl().getMetadataIndex();
    workload.runFor(Duration.ofSeconds(2));
    assertThat(servers.get(0).getNode().getControl().getMetadataIndex()).isEqualTo(metadataIndex);
    mountDisk(0, copies.get(0));
    mountDisk(1, copies.get(1));
    workload.runFor(Duration.ofSeconds(5));

    mountDisk(0, volumes.get(0));
    mountDisk(1, volumes.get(1));

    verifyOutput();
  }

  /** The controller has no majority, but still accepts the registrations of the empty disks. */
  @ParameterizedTest
  @ValueSource(ints = {100, 700})
  void lateRegistrationOfAnEmptyDiskDoesNotDisplaceTheMountedOne(int delayMillis) {
    startCluster(3);
    Collections.swap(servers, 0, servers.indexOf(cluster.findController().orElseThrow()));
    List<SimulatedDisk> volumes = servers.stream().map(SimulatedNode::getDisk).toList();
    mountDisk(2, simulator.createDisk());
    mountDisk(1, simulator.createDisk());
    workload.runFor(Duration.ofMillis(650));
    servers.get(2).getProcess().kill();

    mountDisk(1, volumes.get(1));
    workload.runFor(Duration.ofMillis(delayMillis));
    mountDisk(2, volumes.get(2));
    workload.runFor(Duration.ofSeconds(1));
    cluster.destroyMachines(List.of(servers.get(2)));

    workload.finishInput(TIMEOUT);
    assertThat(workload.verifyStoredOutput()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptiedSoleBootstrapVoterRejoinsTheGrownCluster(boolean isPredecessorPaused) {
    startGrownCluster();

    if (isPredecessorPaused) {
      servers.get(0).getProcess().pause();
      servers.get(0).startSuccessor(simulator.createDisk());
    } else {
      mountDisk(0, simulator.createDisk());
    }

    verifyOutput();
  }

  /** A deploy to such a cluster would make it permanent. */
  @ParameterizedTest
  @ValueSource(ints = {0, 300, 1500, 3000})
  void successorOfAPausedSoleBootstrapVoterFormsNoCluster(int delayMillis) {
    startGrownCluster();
    long clusterId = servers.get(0).getView().getClusterId();
    servers.get(0).getProcess().pause();
    workload.runFor(Duration.ofMillis(delayMillis));
    servers.get(0).startSuccessor(simulator.createDisk());
    workload.waitUntil("the start", servers.get(0)::isConnected, TIMEOUT);

    assertThat(servers.get(0).getView().getClusterId()).isEqualTo(clusterId);
  }

  @Test
  void soleBootstrapVoterThatGotAJobBehindAPartitionReportsTheSplit() {
    startGrownCluster();
    workload.stopClients();
    SimulatedNode first = servers.get(0);
    long clusterId = first.getView().getClusterId();
    servers.subList(1, 3).forEach(server -> server.getProcess().pause());
    mountDisk(0, simulator.createDisk());
    simulator.runFor(Duration.ofSeconds(3));
    ClusterView view = first.getView();
    Administrator administrator =
        new Administrator(cluster, simulator.createRandom(), ChannelTypesSpec.UNTIMED);
    administrator.deployJob();
    simulator.runFor(Duration.ofSeconds(8));
    assertThat(view.getJobs()).hasSize(1);
    servers.forEach(SimulatedNode::ensureRunning);
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(first.getNode().findProblem().orElseThrow())
        .contains("belong to cluster " + clusterId);

    mountDisk(0, simulator.createDisk());
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(first.getView().getClusterId()).isEqualTo(clusterId);
  }

  @Test
  void serverWithAnOldDiskChangesNoFileWithoutAMajority() {
    startCluster(3);
    SimulatedDisk oldDisk = servers.get(0).getDisk().copy();
    SimulatedDisk expected = oldDisk.copy();
    servers.get(0).restartProcess();
    workload.runFor(Duration.ofSeconds(2));
    servers.get(1).getProcess().kill();

    mountDisk(0, oldDisk);
    workload.runFor(Duration.ofSeconds(15));

    assertThat(oldDisk.hasSameContent(expected)).isTrue();
    assertThat(servers).noneMatch(SimulatedNode::isConnected);
    assertThat(servers.get(0).getNode().findProblem().orElseThrow())
        .contains("the disk is old", "Raft incarnation 1, journal incarnation 1, start 2");
    servers.get(1).ensureRunning();
    verifyOutput();
    assertThat(servers.get(0).getNode().findProblem()).isEmpty();
  }

  /** After 300 ms no witness has persisted the lost writes, so only the journal has them. */
  @ParameterizedTest
  @ValueSource(ints = {300, 3000})
  void lateServerRestoresWritesThatACopyLacks(int copyAgeMillis) {
    startCluster(3);
    servers.get(2).getProcess().pause();
    workload.runFor(Duration.ofSeconds(5));
    SimulatedDisk copy = servers.get(1).getDisk().copy();
    workload.runFor(Duration.ofMillis(copyAgeMillis));
    servers.forEach(server -> server.getProcess().kill());

    mountDisk(1, copy);
    servers.get(2).ensureRunning();
    workload.runFor(Duration.ofSeconds(8));
    assertThat(servers).noneMatch(SimulatedNode::isConnected);
    servers.get(0).ensureRunning();

    verifyOutput();
  }

  @Test
  void restartedWitnessRejectsTheProcessThatACopyReplaced() {
    startCluster(3);
    servers.get(2).getProcess().pause();
    SimulatedProcess predecessor = servers.get(2).startSuccessor(servers.get(2).getDisk().copy());
    List<Throwable> haltCauses = new ArrayList<>();
    predecessor.setHaltHandler(haltCauses::add);
    workload.runFor(Duration.ofSeconds(5));
    servers.get(0).getProcess().kill();
    workload.runFor(Duration.ofSeconds(5));
    servers.forEach(server -> server.getProcess().kill());
    predecessor.rebindAddress();
    servers.get(0).ensureRunning();

    predecessor.resume();
    workload.runFor(Duration.ofSeconds(2));

    assertThat(haltCauses).singleElement().isInstanceOf(SupersededException.class);
    servers.forEach(SimulatedNode::ensureRunning);
    verifyOutput();
  }

  @Test
  void serverThatALateWitnessRefusesRejoinsAfterARestart() {
    startCluster(5);
    servers.subList(1, 5).forEach(server -> server.getProcess().kill());
    SimulatedDisk copy = servers.get(1).getDisk().copy();
    servers.get(1).ensureRunning();
    workload.runFor(Duration.ofSeconds(2));
    servers.get(0).getProcess().kill();
    mountDisk(1, copy);
    servers.subList(2, 5).forEach(SimulatedNode::ensureRunning);
    workload.waitUntil("the election", servers.get(1)::isConnected, TIMEOUT);
    workload.runFor(Duration.ofSeconds(1));
    List<Throwable> haltCauses = new ArrayList<>();
    servers.get(1).getProcess().setHaltHandler(haltCauses::add);
    servers.get(0).ensureRunning();
    workload.runFor(Duration.ofSeconds(2));
    assertThat(haltCauses).singleElement().asString().contains("the disk is old");

    servers.get(1).ensureRunning();

    verifyOutput();
    assertThat(servers.get(1).getNode().getControl().isVoter()).isTrue();
  }

  /** The clients' requests may all be waiting at machines that never answer. */
  @Test
  void bareMajorityResumesSoonAfterTheWaitForWitnesses() {
    startCluster(9);
    servers.forEach(server -> server.getProcess().losePower());
    workload.runFor(Duration.ofSeconds(2));
    cluster.destroyMachines(servers.subList(0, 4)).forEach(SimulatedNode::decommission);
    servers.forEach(SimulatedNode::ensureRunning);

    workload.finishInput(Duration.ofSeconds(22));
    assertThat(workload.verifyStoredOutput()).isPositive();
  }

  @Test
  void serverWithDamagedJournalStillVotes() {
    startCluster(3);
    servers.subList(0, 2).forEach(server -> server.getProcess().kill());
    SimulatedDisk disk = servers.get(0).getDisk();
    SimulatedDisk.Write batch =
        disk.listWrites().stream()
            .filter(write -> write.path().endsWith(".journal"))
            .reduce((first, second) -> second)
            .orElseThrow();
    for (int offset = 0; offset < batch.length(); offset += 32) {
      disk.flipBit(batch.path(), batch.position() + offset);
    }

    servers.get(0).ensureRunning();
    workload.waitUntil("the election", servers.get(0)::isConnected, TIMEOUT);

    NodeInfo registered = servers.get(0).getView().getServers().get(0);
    assertThat(registered.voterIncarnation()).isEqualTo(Member.FIRST_INCARNATION);
    assertThat(registered.incarnation()).isNotEqualTo(Member.FIRST_INCARNATION);
    servers.get(1).ensureRunning();
    verifyOutput();
  }

  @Test
  void corruptIdentityCopyOnEveryServerChangesNoIncarnation() {
    startCluster(3);
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).getDisk().flipBit(index == 0 ? "identity.copy" : "identity", 10);
      servers.get(index).restartProcess();
    }

    verifyOutput();
    assertThat(servers.get(0).getView().getServers())
        .extracting(NodeInfo::incarnation)
        .containsOnly(Member.FIRST_INCARNATION);
  }

  @Test
  void refusesTheDirectoryOfAnotherServer() {
    startCluster(3);
    List<Throwable> haltCauses = new ArrayList<>();

    mountDisk(1, servers.get(0).getDisk().copy());
    servers.get(1).getProcess().setHaltHandler(haltCauses::add);
    workload.runFor(Duration.ofSeconds(1));

    assertThat(haltCauses).singleElement().asString().contains("belongs to server \"server-0\"");
  }

  @Test
  void runningClientsAndRestartedNodesOutliveAllConfiguredServers() {
    startCluster(1);
    SimulatedNode first = servers.get(0);
    SimulatedNode second = cluster.addServer();
    workload.waitUntil("growth", cluster::isRepaired, TIMEOUT);
    servers.remove(first);
    workload.awaitOperation(
        "the removal",
        workload.getAdmin().changeNode(first.getId(), ChangeNode.Action.REMOVE, TIMEOUT));
    cluster.finishRemoval(first);
    workload.runFor(Duration.ofSeconds(2));

    second.restartProcess();

    workload.finishInput(TIMEOUT);
    assertThat(second.getView().getServers()).hasSize(1);
  }

  @Test
  void workerThatOutlivesARestoreExitsAndLeavesTheServersIntact() {
    SimulatedNode worker = startClusterWithAllTasksOnWorker();
    List<SimulatedDisk> copies = servers.stream().map(server -> server.getDisk().copy()).toList();
    servers.forEach(SimulatedNode::restartProcess);
    workload.runFor(Duration.ofSeconds(4));

    restoreServersAndExpectExit(copies, worker);
  }

  /** Duplicates of the killed process's frames arrive after the first frames of its successor. */
  @Test
  void lateFramesOfARestartedServerDoNotHaltAWorker() {
    startCluster(1);
    SimulatedNode worker = cluster.addWorker(0);
    workload.waitUntil("the worker's start", worker::isConnected, TIMEOUT);
    workload.awaitOperation(
        "the drain",
        workload.getAdmin().changeNode(servers.get(0).getId(), ChangeNode.Action.DRAIN, TIMEOUT));
    List<Throwable> haltCauses = new ArrayList<>();
    worker.getProcess().setHaltHandler(haltCauses::add);
    simulator.getNetwork().setFaults(new NetworkFaults(0, 1, 0, Duration.ofSeconds(1)));

    for (int restartCount = 0; restartCount < 5; restartCount++) {
      workload.runFor(Duration.ofSeconds(2));
      servers.get(0).restartProcess();
    }
    simulator.getNetwork().setFaults(NetworkFaults.NONE);
    workload.runFor(Duration.ofSeconds(6));

    assertThat(haltCauses).isEmpty();
    verifyOutput();
  }

  /** Server 0 lacks no write, and the other two never contradict the worker at the same time. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void inputAfterAStaggeredRestoreIsReadable(boolean isRestartedAfterCopy) {
    SimulatedNode worker = startClusterWithAllTasksOnWorker();
    servers.get(0).getProcess().kill();
    workload.runFor(Duration.ofSeconds(5));
    List<SimulatedDisk> copies = servers.stream().map(server -> server.getDisk().copy()).toList();
    if (isRestartedAfterCopy) {
      servers.subList(1, 3).forEach(SimulatedNode::restartProcess);
      workload.runFor(Duration.ofSeconds(15));
    }
    workload.runFor(Duration.ofSeconds(3));
    workload.stopClients();
    servers.forEach(server -> server.getProcess().kill());
    simulator.runFor(Duration.ofSeconds(5));
    worker
        .getProcess()
        .setHaltHandler(cause -> assertThat(cause).hasMessageContaining("older copies"));

    mountDisk(0, copies.get(0));
    mountDisk(1, copies.get(1));
    simulator.runFor(Duration.ofSeconds(15));
    mountDisk(2, copies.get(2));
    simulator.runFor(Duration.ofSeconds(5));
    worker.ensureRunning();

    ClusterRestore restore = new ClusterRestore(simulator, workload);
    restore.sendRecords(100);
    assertThat(restore.readLedger(ReaderOptions.TO_END).events())
        .filteredOn(event -> event.key().startsWith("restored-"))
        .doesNotHaveDuplicates()
        .hasSize(100);
  }

  /** The worker owns no log and no server restarts, so only the metadata shows the restore. */
  @ParameterizedTest
  @ValueSource(ints = {1, 8})
  void idleWorkerWithLaterMetadataExitsAfterARestore(int lostChangeCount) {
    startCluster(3);
    SimulatedNode worker = cluster.addWorker(0);
    workload.waitUntil("the worker's start", worker::isConnected, TIMEOUT);
    NodeCatalog catalog = worker.getNode().getControl().getNodeCatalog();
    simulator.await(catalog.drainNode(worker.getId()), TIMEOUT);
    workload.runFor(Duration.ofSeconds(1));
    List<SimulatedDisk> copies = servers.stream().map(server -> server.getDisk().copy()).toList();
    for (int count = 0; count < lostChangeCount; count++) {
      simulator.await(catalog.drainNode(worker.getId()), TIMEOUT);
    }

    restoreServersAndExpectExit(copies, worker);
  }

  @Test
  void clientWithRoutesFromBeforeARestoreFails() {
    startCluster(3);
    workload.stopClients();
    List<SimulatedDisk> copies = servers.stream().map(server -> server.getDisk().copy()).toList();
    for (int restartCount = 0; restartCount < 3; restartCount++) {
      servers.forEach(SimulatedNode::restartProcess);
      simulator.runFor(Duration.ofSeconds(5));
    }
    AsyncProducer producer =
        new AsyncProducer(
            cluster.connect(cluster.startClient(Permission.PRODUCE)),
            ChannelTypesJob.NAME,
            ChannelTypesJob.SOURCE,
            ProducerOptions.DEFAULT.withProducerId("late"));
    simulator.await(producer.whenOpen(), TIMEOUT);

    for (int index = 0; index < servers.size(); index++) {
      mountDisk(index, copies.get(index));
    }
    producer.append(List.of(Bytes.encodeUtf8("late,1,")));

    assertThatThrownBy(() -> simulator.await(producer.flush(), TIMEOUT))
        .hasMessageContaining("restored from older copies");
  }

  @Test
  void statusNamesTheSuccessorsOfAMajorityOfReturnedVolumes() {
    startCluster(3);
    List<SimulatedDisk> volumes = servers.stream().map(SimulatedNode::getDisk).toList();
    for (int index = 0; index < 2; index++) {
      mountDisk(index, simulator.createDisk());
      workload.waitUntil("repair", cluster::isRepaired, TIMEOUT);
    }
    SimulatedDisk successor = servers.get(0).getDisk();
    long incarnation = servers.get(0).getView().getServers().get(0).voterIncarnation();

    for (int startCount = 0; startCount < 2; startCount++) {
      mountDisk(0, volumes.get(0));
      mountDisk(1, volumes.get(1));
      workload.runFor(Duration.ofSeconds(6));

      assertThat(simulator.await(cluster.startAdminClient().getStatus(), TIMEOUT).warnings())
          .anyMatch(warning -> warning.matches("server-0: .*incarnation " + incarnation + ".*"));
    }
    mountDisk(0, successor);
    verifyOutput();
  }

  @Test
  void workerRestartsAsServerAndToleranceCountsItsMachineOnce() {
    startCluster(3);
    SimulatedNode worker = cluster.addWorker(0);
    workload.waitUntil("the worker's start", worker::isConnected, TIMEOUT);
    assertThat(fetchPresentTolerance()).isEqualTo(1);

    worker.changeConfiguration(NodeRole.SERVER, cluster.getSeedServers());
    worker.restartProcess();
    workload.runFor(Duration.ofSeconds(5));

    assertThat(worker.getView().getServers()).hasSize(4);
    assertThat(fetchPresentTolerance()).as("with two of four servers on one machine").isEqualTo(1);
    assertThat(cluster.destroyMachines(List.of(worker))).hasSize(2);
    workload.resumeInput();
    workload.finishInput(Duration.ofSeconds(30));
    assertThat(fetchPresentTolerance()).isZero();
  }

  @Test
  void workerThatRestartsAsServerOnItsOwnMachineBecomesAVoter() {
    startCluster(3);
    SimulatedNode worker = cluster.addWorker(0);
    workload.waitUntil("the worker's start", worker::isConnected, TIMEOUT);

    worker.setPlacement(
        "own-machine", worker.getView().findNode(worker.getId()).orElseThrow().profile());
    worker.changeConfiguration(NodeRole.SERVER, cluster.getSeedServers());
    worker.restartProcess();
    workload.runFor(Duration.ofSeconds(5));

    assertThat(worker.getNode().getControl().isVoter()).isTrue();
  }

  private SimulatedNode startClusterWithAllTasksOnWorker() {
    startCluster(3);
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

  private void restoreServersAndExpectExit(List<SimulatedDisk> copies, SimulatedNode worker) {
    workload.stopClients();
    servers.forEach(server -> server.getProcess().kill());
    simulator.runFor(Duration.ofSeconds(5));
    List<Throwable> haltCauses = new ArrayList<>();
    worker.getProcess().setHaltHandler(haltCauses::add);

    for (int index = 0; index < servers.size(); index++) {
      mountDisk(index, copies.get(index));
    }
    simulator.runFor(Duration.ofSeconds(10));

    assertThat(haltCauses).singleElement().asString().contains("restored from older copies");
    worker.ensureRunning();
    simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.getNodes()).allMatch(SimulatedNode::isConnected);
    simulator.await(cluster.startAdminClient().flushJob(ChannelTypesJob.NAME, TIMEOUT), TIMEOUT);
  }

  private int fetchPresentTolerance() {
    return simulator.await(cluster.startAdminClient().getStatus(), TIMEOUT).tolerance().present();
  }

  private void startCluster(int serverCount) {
    workload =
        new Workload(
            simulator,
            ClusterShape.createDefault(serverCount, ControlSettings.DEFAULT_FAILURE_TIMEOUT));
    cluster = workload.getCluster();
    servers = cluster.getServers();
    workload.awaitCommand();
    workload.runFor(Duration.ofSeconds(2));
  }

  private void startGrownCluster() {
    startCluster(1);
    cluster.addServer();
    cluster.addServer();
    workload.waitUntil("growth", cluster::isRepaired, TIMEOUT);
  }

  private void mountDisk(int serverIndex, SimulatedDisk disk) {
    servers.get(serverIndex).replaceDisk(disk);
    servers.get(serverIndex).ensureRunning();
  }

  private void verifyOutput() {
    workload.finishInput(TIMEOUT);
    workload.waitUntil("repair", cluster::isRepaired, TIMEOUT);
    assertThat(workload.verifyStoredOutput()).isPositive();
  }
}
