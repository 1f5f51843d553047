package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.control.raft.StoredMetadata;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.TaskAssignment;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MembershipTest {
  private static final List<String> RAFT_FILES =
      List.of("controller/raft.log", "controller/raft.copy");

  private final TestCluster cluster = TestCluster.startCluster(1, 3, 0);
  private final JobInfo job = cluster.createJob("job", 12);

  private void restartAndAwaitVote(TestNode node) {
    node.startProcess();
    cluster.waitUntil(
        "admission of " + node,
        () -> node.getControl().isVoter() && node.getControl().isConnected());
  }

  @Test
  void survivesWipingEveryDiskInTurn() {
    for (TestNode node : cluster.nodes) {
      node.getProcess().kill();
      node.disk = cluster.simulator.createDisk();
      restartAndAwaitVote(node);
    }

    assertThat(cluster.createJob("second", 1).id()).isEqualTo(job.id() + 1);
    assertThat(cluster.getLeader().getView().getServers())
        .extracting(NodeInfo::incarnation)
        .containsExactly(2L, 2L, 2L);
  }

  @Test
  void newIncarnationDoesNotCountTowardsMajority() {
    List<TestNode> followers = cluster.listFollowers();
    followers.forEach(node -> node.getProcess().kill());
    followers.get(0).disk = cluster.simulator.createDisk();
    followers.get(0).startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(cluster.listActiveNodes()).noneMatch(node -> node.getControl().isConnected());

    followers.get(1).startProcess();
    cluster.waitUntil("admission", followers.get(0).getControl()::isVoter);
  }

  @Test
  void survivorRefusesClusterThatWipedMajorityFormed() {
    cluster.nodes.forEach(node -> node.getProcess().kill());
    cluster.witnessedPositions.clear();
    for (TestNode node : cluster.nodes.subList(0, 2)) {
      node.disk = cluster.simulator.createDisk();
      node.startProcess();
    }
    cluster.createJob("unrelated", 1);
    cluster.getLastNode().startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getLastNode().getView().findJob("unrelated")).isEmpty();
    assertThat(cluster.getLeader().getView().getNodes()).filteredOn(NodeInfo::isRunning).hasSize(2);
  }

  @Test
  void detectsBitFlipAnywhereInBothRaftFiles() throws IOException {
    TestNode node = cluster.listFollowers().get(0);
    for (int percent = 0; percent < 100; percent += 11) {
      long previousIncarnation = node.incarnation;
      cluster.simulator.runFor(Duration.ofSeconds(1));
      node.getProcess().kill();
      for (String path : RAFT_FILES) {
        node.disk.flipBit(path, node.disk.readFile(path).orElseThrow().length() * percent / 100);
      }
      restartAndAwaitVote(node);
      assertThat(node.incarnation).isEqualTo(previousIncarnation + 1);
    }
  }

  @Test
  void addedServersVoteAndReceiveTasks() {
    restartAndAwaitVote(cluster.addNode("m3", NodeRole.SERVER));
    restartAndAwaitVote(cluster.addNode("m4", NodeRole.SERVER));
    cluster.simulator.runFor(Duration.ofSeconds(15));
    assertThat(cluster.listTaskCounts()).containsOnly(2, 3);

    cluster.nodes.subList(0, 2).forEach(node -> node.getProcess().losePower());
    cluster.waitUntilOwned(job, cluster.listActiveNodes());
  }

  @Test
  void drainedLeaderYieldsTasksAndLeadershipUntilRestart() {
    TestNode leader = cluster.getLeader();
    CompletableFuture<Void> drain = leader.getControl().getNodeCatalog().drainNode(leader.id);

    assertThat(cluster.waitUntil("drain", drain::isDone)).isLessThan(Duration.ofMillis(300));
    assertThat(leader.getView().getLocalAssignments()).isEmpty();
    assertThat(cluster.getLeader()).isNotSameAs(leader);
    leader.getProcess().kill();
    leader.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(15));
    assertThat(cluster.listTaskCounts()).containsOnly(4);
  }

  @Test
  void removalCompletesOnlyAfterRepair() {
    TestNode leaving = cluster.getLeader();
    TestNode owner = cluster.listFollowers().get(0);
    TaskAssignment assignment = owner.getView().getLocalAssignments().iterator().next();
    cluster.awaitResult(TestCluster.publishSegments(owner, assignment, cluster.nodes));
    CompletableFuture<Void> removal = owner.getControl().getNodeCatalog().removeNode(leaving.id);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(removal).isNotDone();
    assertThat(owner.getView().getServers()).hasSize(2);

    TestCluster.publishSegments(owner, assignment, cluster.listNodesExcept(leaving));
    cluster.awaitResult(removal);
    cluster.awaitResult(leaving.getControl().whenRemoved());
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(owner.getView().findNode(leaving.id)).isEmpty();
  }

  @Test
  void removesLeaderWhileAllServersAreDrained() {
    List<TestNode> servers = List.copyOf(cluster.nodes);
    TestNode worker = cluster.addNode("m0", NodeRole.WORKER);
    worker.startProcess();
    cluster.waitUntilConnected();
    NodeCatalog catalog = worker.getControl().getNodeCatalog();
    servers.forEach(server -> cluster.awaitResult(catalog.drainNode(server.id)));
    TestNode leader = cluster.getLeader();

    cluster.awaitResult(catalog.removeNode(leader.id));

    assertThat(worker.getView().findNode(leader.id)).isEmpty();
  }

  @Test
  void readsMetadataOfCurrentAndArchivedRaftStore() throws IOException {
    TestNode node = cluster.listFollowers().get(0);
    node.getProcess().kill();
    cluster.createJob("second", 1);
    node.incarnation++;
    restartAndAwaitVote(node);

    assertThat(StoredMetadata.readVersions(node.disk))
        .map(metadata -> metadata.getJobTable().getJobs().size())
        .containsExactly(2, 1);
  }

  @Test
  void serversThatRestartAsWorkersStopBeingVoters() {
    List<TestNode> original = List.copyOf(cluster.nodes);
    for (TestNode added : addServers(3)) {
      restartInRole(added, NodeRole.WORKER);
    }

    cluster.getLeader().getProcess().kill();

    assertThat(cluster.createJob("second", 1).id()).isEqualTo(job.id() + 1);
    assertThat(cluster.getLeader().getView().getServers()).hasSameSizeAs(original);
  }

  @Test
  void removedServersVoteAgainOnTheirOldDisksAfterRunningAsWorkers() {
    for (TestNode added : addServers(2)) {
      restartInRole(added, NodeRole.WORKER);
      cluster.awaitResult(cluster.getLeader().getControl().getNodeCatalog().removeNode(added.id));
      restartInRole(added, NodeRole.SERVER);
      cluster.waitUntil("admission", added.getControl()::isVoter);
    }

    cluster.nodes.subList(0, 2).forEach(node -> node.getProcess().kill());

    assertThat(cluster.createJob("second", 1).id()).isEqualTo(job.id() + 1);
  }

  private List<TestNode> addServers(int count) {
    List<TestNode> added =
        IntStream.range(0, count)
            .mapToObj(index -> cluster.addNode("m" + (3 + index), NodeRole.SERVER))
            .toList();
    added.forEach(this::restartAndAwaitVote);
    return added;
  }

  private void restartInRole(TestNode node, NodeRole role) {
    node.getProcess().kill();
    node.role = role;
    node.startProcess();
    cluster.waitUntilConnected();
  }

  @Test
  void serverThatRestartsOnFullDiskFollowsTheMetadata() {
    TestNode node = cluster.listFollowers().get(0);
    node.getProcess().kill();
    cluster.createJob("missed", 1);
    node.disk.setCapacityBytes(node.disk.getUsedBytes());
    node.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(5));

    JobInfo created = cluster.createJob("later", 1);

    assertThat(node.getView().getJobs()).contains(created);
  }

  @Test
  void refusesRemovalThatWouldLeaveNoMajority() {
    TestNode leader = cluster.getLeader();
    cluster.listFollowers().get(0).getProcess().kill();
    cluster.waitUntilOwned(job, cluster.listActiveNodes());

    assertThatThrownBy(
            () -> cluster.awaitResult(leader.getControl().getNodeCatalog().removeNode(leader.id)))
        .hasMessageContaining("no majority");
  }

  @Test
  void singleServerRestartsAndGrows() {
    TestCluster single = TestCluster.startCluster(1, 1, 0);
    JobInfo first = single.createJob("job", 2);
    single.getLastNode().getProcess().losePower();
    single.getLastNode().startProcess();
    single.addNode("m1", NodeRole.SERVER).startProcess();
    single.waitUntil("admission", single.getLastNode().getControl()::isVoter);

    assertThat(single.getLastNode().getView().getJobs()).containsExactly(first);
  }
}
