package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Many tasks need new owners while the survivors show symptoms of the same failure. */
class MassFailoverTest {
  private static final Duration REPORT_INTERVAL = Duration.ofMillis(500);

  /** Only the 9 nodes without tasks report no stall. */
  @Test
  void symptomOfMostSurvivorsDoesNotCrowdTheOthers() {
    TestCluster cluster = TestCluster.startCluster(1, 200, 0);
    JobInfo job = cluster.createJob("job", 143, 48);
    cluster.simulator.runFor(Duration.ofSeconds(15));

    listOwningFollowers(cluster).subList(0, 90).forEach(node -> node.getProcess().pause());
    reportStalls(cluster, cluster.listActiveNodes(), 6);
    cluster.waitUntilOwned(job, cluster.listActiveNodes());

    assertThat(cluster.listTaskCounts()).allMatch(count -> count <= 3);
  }

  /** No symptom is common, but only 2 of the 22 survivors have none. */
  @Test
  void healthyNodesGetAtMostTwoShares() {
    TestCluster cluster = TestCluster.startCluster(1, 40, 0);
    JobInfo job = cluster.createJob("job", 40);
    cluster.simulator.runFor(Duration.ofSeconds(15));
    List<TestNode> followers = cluster.listFollowers();

    reportStalls(cluster, followers.subList(0, 10), 1);
    followers.subList(10, 20).forEach(node -> node.getControl().setFault("disk is full"));
    cluster.simulator.runFor(REPORT_INTERVAL);
    followers.subList(21, 39).forEach(node -> node.getProcess().kill());
    cluster.waitUntilOwned(job, cluster.listActiveNodes());

    assertThat(cluster.listTaskCounts()).allMatch(count -> count <= 4).contains(4);
  }

  @Test
  void oneCommitRecordsAllVerdictsOfAMassFailure() {
    TestCluster cluster = TestCluster.startCluster(1, 200, 0);
    cluster
        .simulator
        .getNetwork()
        .setFrameCost(Duration.ofNanos(300_000), Duration.ofNanos(300_000));
    cluster.simulator.runFor(Duration.ofSeconds(15));
    ClusterView view = cluster.getLeader().getView();
    Set<Long> runningCounts = new HashSet<>();
    view.addListener(
        () -> runningCounts.add(view.getNodes().stream().filter(NodeInfo::isRunning).count()));

    List<TestNode> followers = cluster.listFollowers();
    IntStream.range(0, 60).forEach(index -> followers.get(3 * index).getProcess().pause());
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(runningCounts).contains(140L).isSubsetOf(140L, 200L);
  }

  @Test
  void newLeaderAvoidsNodesThatPauseRepeatedly() {
    TestCluster cluster = TestCluster.startCluster(1, 9, 0);
    JobInfo job = cluster.createJob("job", 18);
    List<TestNode> followers = cluster.listFollowers().subList(2, 8);
    List<TestNode> pausingNodes = followers.subList(0, 2);
    for (int cycle = 0; cycle < 6; cycle++) {
      pausingNodes.forEach(node -> node.getProcess().pause());
      cluster.simulator.runFor(Duration.ofMillis(1000));
      pausingNodes.forEach(node -> node.getProcess().resume());
      cluster.simulator.runFor(Duration.ofSeconds(5));
    }

    cluster.getLeader().getProcess().pause();
    followers.subList(3, 6).forEach(node -> node.getProcess().pause());
    cluster.waitUntilOwned(job, cluster.listActiveNodes());

    assertThat(pausingNodes).allMatch(node -> node.getView().getLocalAssignments().size() <= 2);
  }

  @Test
  void stallReportsOfAllOwnersReachTheLeaderInFewFrames() {
    TestCluster cluster = TestCluster.startCluster(1, 200, 0);
    cluster.createJob("job", 200);
    cluster.simulator.runFor(Duration.ofSeconds(40));
    SimulatedProcess leader = cluster.getLeader().getProcess();
    long initialFrameCount = leader.getFrameCount();

    reportStalls(cluster, cluster.nodes, 10);

    assertThat(leader.getFrameCount() - initialFrameCount).isLessThan(10 * 200 / 2);
  }

  @Test
  void eachUnfinishedTakeoverExtendsTheNextOwnersTime() {
    TestCluster cluster = TestCluster.startCluster(1, 8, 0);
    JobInfo job = cluster.createJob("job", 1);
    TestNode first = findOwner(cluster);
    TaskAssignment assignment = first.getView().getLocalAssignments().iterator().next();
    TaskLoad load = new TaskLoad(assignment.task(), assignment.epoch(), 0, 0, 10, 100, 0);
    first
        .getControl()
        .setHealthSources(() -> CompletableFuture.completedFuture(true), () -> List.of(load));
    cluster.simulator.runFor(Duration.ofSeconds(15));
    assertThat(measureStallUntilMove(cluster, job)).isLessThan(Duration.ofSeconds(5));

    assertThat(measureStallUntilMove(cluster, job))
        .isBetween(Duration.ofSeconds(9), Duration.ofSeconds(11));
    assertThat(measureStallUntilMove(cluster, job))
        .isBetween(Duration.ofSeconds(19), Duration.ofSeconds(21));
  }

  private static Duration measureStallUntilMove(TestCluster cluster, JobInfo job) {
    List<Long> epochs = cluster.listEpochs(job);
    Duration elapsed = Duration.ZERO;
    while (cluster.listEpochs(job).equals(epochs) && elapsed.compareTo(TestCluster.TIMEOUT) < 0) {
      reportStalls(cluster, cluster.listActiveNodes(), 1);
      elapsed = elapsed.plus(REPORT_INTERVAL);
    }
    return elapsed;
  }

  private static TestNode findOwner(TestCluster cluster) {
    return listOwningFollowers(cluster).get(0);
  }

  private static List<TestNode> listOwningFollowers(TestCluster cluster) {
    return cluster.listFollowers().stream()
        .filter(node -> !node.getView().getLocalAssignments().isEmpty())
        .toList();
  }

  private static void reportStalls(TestCluster cluster, List<TestNode> nodes, int reportCount) {
    for (int index = 0; index < reportCount; index++) {
      for (TestNode node : nodes) {
        for (TaskAssignment owner : node.getView().getLocalAssignments()) {
          node.getControl().getFailureReporter().reportCommitStall(owner.task(), owner.epoch());
        }
      }
      cluster.simulator.runFor(REPORT_INTERVAL);
    }
  }
}
