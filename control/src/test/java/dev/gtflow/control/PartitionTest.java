package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.metadata.Failover;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.route.UnreachableOwnerReport;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 5, 2);
  private final JobInfo job = cluster.createJob("job", 7);
  private final SimulatedNetwork network = cluster.simulator.getNetwork();

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void replacesNodesThatCommunicateOneWay(boolean canSend) {
    for (TestNode victim :
        List.of(cluster.getLeader(), cluster.listFollowers().get(0), cluster.getLastNode())) {
      for (TestNode other : cluster.listNodesExcept(victim)) {
        network.blockLink(
            canSend ? other.address : victim.address, canSend ? victim.address : other.address);
      }
      assertThat(cluster.waitUntilOwned(job, cluster.listNodesExcept(victim)))
          .isLessThan(Duration.ofSeconds(8));
      cluster.simulator.runFor(Duration.ofSeconds(10));
      network.heal();
      cluster.simulator.runFor(Duration.ofSeconds(20));
      assertThat(cluster.listTaskCounts()).containsOnly(1);
    }
    assertThat(cluster.getLeader().getControl().getRecentFailovers()).hasSize(3);
  }

  @Test
  void serverCutOffFromLeaderOnlyKeepsItsTasksAndCommits() {
    TestNode leader = cluster.getLeader();
    TestNode follower = cluster.listFollowers().get(0);
    network.partition(List.of(leader.address), List.of(follower.address));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(
            cluster
                .awaitResult(follower.getControl().getJobCatalog().updateJob(job, false))
                .version())
        .isEqualTo(2);
    assertThat(cluster.getLeader()).isSameAs(leader);
    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @Test
  void serversCutOffFromLeaderStayUpWhileObserversConnectSlowly() {
    TestCluster large = TestCluster.startCluster(1, 400, 0);
    TestNode leader = large.getLeader();
    large.simulator.getNetwork().setConnectCost(Duration.ZERO, Duration.ofMillis(3 * 400));
    large
        .simulator
        .getNetwork()
        .partition(
            List.of(leader.address),
            large.listFollowers().stream().limit(130).map(node -> node.address).toList());
    large.simulator.runFor(Duration.ofSeconds(6));

    assertThat(leader.getControl().getRecentFailovers()).isEmpty();
  }

  @Test
  void serverCutOffFromLeaderAndFromOneThirdOfTheServersStaysUp() {
    TestCluster large = TestCluster.startCluster(1, 32, 0);
    TestNode leader = large.getLeader();
    List<Peer> followers = large.listFollowers().stream().map(node -> node.address).toList();
    large.simulator.getNetwork().partition(followers.subList(0, 1), List.of(leader.address));
    large.simulator.getNetwork().partition(followers.subList(0, 1), followers.subList(1, 11));
    large.simulator.runFor(Duration.ofMinutes(3));

    assertThat(leader.getControl().getRecentFailovers()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void evacuatesTheSideOfAPartialPartitionThatHasNoHttpClients(int firstHttpIndex) {
    List<TestNode> servers = cluster.listFollowers();
    List<TestNode> httpNodes = servers.subList(firstHttpIndex, firstHttpIndex + 2);
    List<TestNode> others = servers.subList(2 - firstHttpIndex, 4 - firstHttpIndex);
    for (TestNode node : httpNodes) {
      node.getControl().trackHttpRequest(new CompletableFuture<>());
      for (TestNode other : others) {
        network.partition(List.of(node.address), List.of(other.address));
        node.getControl().getFailureReporter().reportUnresponsive(other.id);
      }
    }

    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(others).allMatch(node -> node.getView().getLocalAssignments().isEmpty());
  }

  @Test
  void evacuatesOneEndOfBrokenDataLinkUntilItHeals() {
    TestNode first = cluster.listFollowers().get(0);
    TestNode second = cluster.listFollowers().get(1);
    network.partition(List.of(first.address), List.of(second.address));
    first.getControl().getFailureReporter().reportUnresponsive(second.id);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    List<Long> epochs = cluster.listEpochs(job);
    cluster.simulator.runFor(Duration.ofSeconds(30));

    assertThat(first.getControl().getFailureReporter().isSuspected(second.id)).isTrue();
    assertThat(List.of(first, second))
        .filteredOn(node -> node.getView().getLocalAssignments().isEmpty())
        .hasSize(1);
    assertThat(cluster.listEpochs(job)).isEqualTo(epochs);
    network.heal();
    cluster.simulator.runFor(Duration.ofSeconds(15));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  @Test
  void brokenLinkDelayDoesNotGrowWithTheServers() {
    TestCluster large = TestCluster.startCluster(1, 600, 0);
    JobInfo largeJob = large.createJob("job", 2);
    List<TestNode> owners =
        large.nodes.stream()
            .filter(node -> !node.getView().getLocalAssignments().isEmpty())
            .toList();
    large.simulator.getNetwork().blockLink(owners.get(0).address, owners.get(1).address);
    owners.get(0).getControl().getFailureReporter().reportUnresponsive(owners.get(1).id);

    large.simulator.runFor(Duration.ofSeconds(7));
    assertThat(large.listEpochs(largeJob)).containsOnly(1L);
    // Four failure timeouts are 14.4 s at this size.
    large.simulator.runFor(Duration.ofSeconds(7));
    assertThat(large.listEpochs(largeJob)).containsExactlyInAnyOrder(1L, 2L);
  }

  @Test
  void briefCongestionOfManyLinksMovesFewTasks() {
    TestCluster large = TestCluster.startCluster(1, 3, 60);
    JobInfo largeJob = large.createJob("job", 63);
    for (int second = 0; second < 7; second++) {
      for (int index = 3; index < 63; index += 2) {
        TestNode sender = large.nodes.get(index);
        TestNode receiver = large.nodes.get(index + 1);
        large.simulator.getNetwork().blockLink(sender.address, receiver.address);
        FailureReporter reporter = sender.getControl().getFailureReporter();
        reporter.reportUnresponsive(receiver.id);
        sender
            .getView()
            .getLocalAssignments()
            .forEach(owned -> reporter.reportCommitStall(owned.task(), owned.epoch()));
      }
      large.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(large.listEpochs(largeJob)).filteredOn(epoch -> epoch > 1).hasSizeBetween(1, 12);
  }

  @Test
  void clientThatReachesNobodyMovesNothing() {
    Messenger client = new Messenger(cluster.simulator.startClient(Permission.PRODUCE));
    for (int second = 0; second < 20; second++) {
      cluster.nodes.forEach(
          node ->
              client.send(cluster.getLastNode().address, new UnreachableOwnerReport(node.address)));
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @Test
  void minorityThatAClientCannotReachStaysEmpty() {
    Messenger client = new Messenger(cluster.simulator.startClient(Permission.PRODUCE));
    List<TestNode> unreachable = cluster.nodes.subList(0, 2);
    for (int second = 0; second < 10; second++) {
      unreachable.forEach(
          node ->
              client.send(cluster.getLastNode().address, new UnreachableOwnerReport(node.address)));
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    cluster.simulator.runFor(Duration.ofMinutes(5));

    assertThat(unreachable).allMatch(node -> node.getView().getLocalAssignments().isEmpty());
  }

  @Test
  void nodeThatAClientCannotReachStaysEmptyForTenMinutes() {
    Messenger client = new Messenger(cluster.simulator.startClient(Permission.PRODUCE));
    for (int second = 0; second < 20; second++) {
      client.send(
          cluster.getLastNode().address, new UnreachableOwnerReport(cluster.nodes.get(0).address));
      cluster.simulator.runFor(Duration.ofSeconds(1));
      if (second < 3) {
        assertThat(cluster.listEpochs(job)).containsOnly(1L);
      }
    }
    cluster.simulator.runFor(Duration.ofMinutes(5));

    assertThat(cluster.listTaskCounts()).containsOnlyOnce(0);
    assertThat(cluster.getLastNode().getControl().getRecentFailovers())
        .extracting(Failover::cause)
        .containsExactly("unreachable from a client");
    cluster.simulator.runFor(Duration.ofMinutes(5));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  /** A move of 1,500 MiB is estimated at 16 s. No client waits more than 20 s for one. */
  @ParameterizedTest
  @CsvSource({"1500, 16", "100000, 20"})
  void largeStateDelaysTheMoveForAClient(long storedMebibytes, int expectedSeconds) {
    TestNode owner = cluster.nodes.get(0);
    owner
        .getControl()
        .setHealthSources(
            () -> CompletableFuture.completedFuture(true),
            () ->
                owner.getView().getLocalAssignments().stream()
                    .map(
                        each ->
                            new TaskLoad(
                                each.task(), each.epoch(), 0, 0, 0, 0, 0, 0, storedMebibytes << 20))
                    .toList());
    cluster.simulator.runFor(Duration.ofSeconds(5));
    Messenger client = new Messenger(cluster.simulator.startClient(Permission.PRODUCE));

    for (int second = 0; second < expectedSeconds + 3; second++) {
      if (second < expectedSeconds) {
        assertThat(cluster.listEpochs(job)).containsOnly(1L);
      }
      client.send(cluster.getLastNode().address, new UnreachableOwnerReport(owner.address));
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(owner.getView().getLocalAssignments()).isEmpty();
  }

  @Test
  void minorityCommitsNothingUntilHealed() {
    TestNode leader = cluster.getLeader();
    network.isolate(leader.address);
    CompletableFuture<JobInfo> update = leader.getControl().getJobCatalog().updateJob(job, false);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(update).isNotDone();
    assertThat(leader.getControl().isConnected()).isFalse();
    network.heal();
    assertThat(cluster.awaitResult(update).version()).isEqualTo(2);
  }
}
