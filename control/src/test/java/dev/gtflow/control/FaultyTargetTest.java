package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.overlay.RelayFinder;
import dev.gtflow.protocol.route.MoveAnnouncement;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.route.RouteVersion;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.simulator.SimulatedNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tasks stay off nodes whose links are broken or unknown. */
class FaultyTargetTest {
  private final TestCluster cluster = TestCluster.startCluster(1, 8, 0);
  private final SimulatedNetwork network = cluster.simulator.getNetwork();

  @Test
  void failoverPrefersHostOfTheGroupAndRebalancingThenFillsIdleNode() {
    JobInfo job = cluster.createJob("job", 2, 2);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    getOwner(job, 0, 0).getProcess().kill();
    cluster.waitUntilOwned(job, cluster.listActiveNodes());

    assertThat(getOwner(job, 0, 0)).isSameAs(getOwner(job, 0, 1));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listTaskCounts()).containsOnly(0, 1);
  }

  @Test
  void rebalancingSkipsIdleNodesThatCannotReachAnotherGroup() {
    JobInfo job = cluster.createJob("job", 2, 3);
    List<TestNode> faultyNodes =
        cluster.listFollowers().stream().filter(FaultyTargetTest::isIdle).toList();
    network.partition(
        faultyNodes.stream().map(node -> node.address).toList(),
        IntStream.range(0, 3).mapToObj(partition -> getOwner(job, 1, partition).address).toList());

    getOwner(job, 0, 0).getProcess().kill();
    cluster.simulator.runFor(Duration.ofSeconds(60));

    assertThat(faultyNodes).hasSize(2).allMatch(FaultyTargetTest::isIdle);
    assertThat(cluster.listTaskCounts()).containsOnly(0, 1);
    assertThat(cluster.listEpochs(job).subList(2, 5)).containsOnly(1L);
  }

  @Test
  void nodeWhoseLinksFailTwiceStaysIdleForTenMinutes() {
    cluster.createJob("job", 8);
    TestNode faulty = cluster.listFollowers().get(0);

    breakLinksUntilIdle(faulty);
    cluster.waitUntil("a task returns", () -> !isIdle(faulty));
    breakLinksUntilIdle(faulty);

    cluster.simulator.runFor(Duration.ofMinutes(9));
    assertThat(isIdle(faulty)).isTrue();
    cluster.simulator.runFor(Duration.ofMinutes(2));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  @Test
  void moreThanAnEighthOfTheNodesNeverStayIdle() {
    cluster.createJob("job", 8);
    TestNode first = cluster.listFollowers().get(0);
    TestNode second = cluster.listFollowers().get(3);

    for (TestNode faulty : List.of(first, second)) {
      breakLinksUntilIdle(faulty);
      cluster.waitUntil("a task returns", () -> !isIdle(faulty));
      breakLinksUntilIdle(faulty);
    }

    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  @Test
  void largeClusterFindsBrokenLinksThatNoTaskUses() {
    TestCluster large = TestCluster.startCluster(1, 64, 0);
    large.createJob("job", 64);
    // The relays have no task.
    List<TestNode> followers =
        large.listFollowers().stream().filter(node -> !isIdle(node)).toList();
    TestNode faulty = followers.get(0);

    large
        .simulator
        .getNetwork()
        .partition(
            List.of(faulty.address),
            followers.subList(1, 21).stream().map(node -> node.address).toList());

    assertThat(large.waitUntil("the task leaves", () -> isIdle(faulty)))
        .isBetween(Duration.ofSeconds(6), Duration.ofSeconds(12));
  }

  @Test
  void failoverGivesNoTaskToTheSuccessorsOfFailedRelays() {
    TestCluster large = TestCluster.startCluster(1, 64, 0);
    JobInfo largeJob = large.createJob("job", 48);
    ClusterView view = large.getLeader().getView();
    List<TestNode> relays = large.listFollowers().stream().filter(node -> isIdle(node)).toList();
    relays.forEach(node -> node.getProcess().kill());
    large.simulator.runFor(Duration.ofSeconds(8));
    Set<String> successorIds = RelayFinder.findRelayIds(view, node -> true);

    large.listFollowers().stream()
        .filter(node -> !relays.contains(node) && !successorIds.contains(node.id))
        .limit(8)
        .forEach(node -> node.getProcess().kill());
    large.simulator.runFor(Duration.ofSeconds(5));

    assertThat(largeJob.listTasks())
        .map(task -> view.findOwner(task).orElseThrow())
        .allMatch(NodeInfo::isRunning)
        .filteredOn(owner -> successorIds.contains(owner.id()))
        .doesNotHaveDuplicates();
  }

  @Test
  void largeClusterAnnouncesAMoveToTheOwnersClients() {
    TestCluster large = TestCluster.startCluster(1, 64, 0);
    large.createJob("job", 1);
    TestNode owner = large.nodes.stream().filter(node -> !isIdle(node)).findAny().orElseThrow();
    Messenger client = new Messenger(large.simulator.startClient(Permission.PRODUCE));
    List<Peer> targets = new ArrayList<>();
    client.subscribe(
        MoveAnnouncement.class, Permission.NODE, (sender, move) -> targets.add(move.target()));
    client.send(owner.address, new RouteRequest("job", RouteVersion.NONE, 0));

    owner.getControl().getNodeCatalog().drainNode(owner.id);
    large.simulator.runFor(Duration.ofSeconds(5));

    assertThat(large.nodes)
        .filteredOn(node -> !isIdle(node))
        .extracting(node -> node.address)
        .isEqualTo(targets)
        .doesNotContain(owner.address)
        .hasSize(1);
  }

  private void breakLinksUntilIdle(TestNode faulty) {
    for (TestNode peer : cluster.listFollowers().subList(1, 3)) {
      network.blockLink(peer.address, faulty.address);
      peer.getControl().getFailureReporter().reportUnresponsive(faulty.id);
    }
    cluster.waitUntil("the tasks leave", () -> isIdle(faulty));
    network.heal();
  }

  private TestNode getOwner(JobInfo job, int groupId, int partition) {
    String nodeId =
        cluster
            .getLeader()
            .getView()
            .findAssignment(new TaskId(job.id(), groupId, partition))
            .orElseThrow()
            .nodeId();
    return cluster.nodes.stream().filter(node -> node.id.equals(nodeId)).findAny().orElseThrow();
  }

  private static boolean isIdle(TestNode node) {
    return node.getView().getLocalAssignments().isEmpty();
  }
}
