package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.TaskAssignment;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rebalancing under faults that continue: it neither loops nor starves. */
class RebalancingTest {
  @Test
  void tasksRarelyReturnToNodeWhereTheyCannotCommit() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    cluster.createJob("job", 3);
    List<TestNode> slowNodes = cluster.listFollowers().subList(0, 1);

    assertThat(reportCommitStalls(cluster, slowNodes, Duration.ofMinutes(20)))
        .isLessThan(Duration.ofMinutes(1));

    cluster.simulator.runFor(Duration.ofMinutes(10));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  @Test
  void tasksReturnPromptlyAfterEachIsolatedStall() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    cluster.createJob("job", 3);
    List<TestNode> slowNodes = cluster.listFollowers().subList(0, 1);

    for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
      reportCommitStalls(cluster, slowNodes, Duration.ofSeconds(7));
      assertThat(cluster.listTaskCounts()).contains(0);
      cluster.simulator.runFor(Duration.ofSeconds(5));
      assertThat(cluster.listTaskCounts()).containsOnly(1);
      cluster.simulator.runFor(Duration.ofMinutes(3));
    }
  }

  @Test
  void stalledTasksMoveOnlyWhileMostMachinesCanCommit() {
    TestCluster cluster = TestCluster.startCluster(1, 5, 0);
    JobInfo job = cluster.createJob("job", 5);
    List<TestNode> followers = cluster.listFollowers();

    reportCommitStalls(cluster, followers.subList(0, 3), Duration.ofMinutes(2));
    assertThat(cluster.listEpochs(job)).containsOnly(1L);

    assertThat(reportCommitStalls(cluster, followers.subList(0, 1), Duration.ofSeconds(6)))
        .isLessThanOrEqualTo(Duration.ofSeconds(5));
  }

  @Test
  void stalledTasksMoveAlthoughTheirMachineHostsMostNodes() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    List<TestNode> slowNodes =
        List.of(
            cluster.nodes.get(0),
            cluster.addNode("m0", NodeRole.WORKER),
            cluster.addNode("m0", NodeRole.WORKER));
    slowNodes.subList(1, 3).forEach(TestNode::startProcess);
    cluster.waitUntilConnected();
    cluster.createJob("job", 5);
    assertThat(cluster.listTaskCounts()).containsOnly(1);

    reportCommitStalls(cluster, slowNodes, Duration.ofSeconds(7));

    assertThat(slowNodes)
        .flatExtracting(node -> node.getView().getLocalAssignments())
        .noneMatch(owner -> owner.epoch() == 1);
  }

  @Test
  void stallsOnEachNodeInTurnExcludeNone() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    cluster.createJob("job", 3);

    for (int stallIndex = 0; stallIndex < 9; stallIndex++) {
      reportCommitStalls(
          cluster, List.of(cluster.nodes.get(stallIndex % 3)), Duration.ofSeconds(25));
    }
    // The last node may have just received a task again.
    for (int second = 0; second < 5 && !cluster.listTaskCounts().contains(0); second++) {
      reportCommitStalls(cluster, List.of(cluster.nodes.get(2)), Duration.ofSeconds(1));
    }

    assertThat(cluster.listTaskCounts()).contains(0);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  @Test
  void rebalancingWaitsWhileTasksCannotCommit() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    JobInfo job = cluster.createJob("job", 4);
    TestNode worker = cluster.getLastNode();
    worker.getProcess().kill();
    cluster.waitUntilOwned(job, cluster.listActiveNodes());
    worker.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(2));

    reportCommitStalls(cluster, cluster.listNodesExcept(worker), Duration.ofSeconds(4));

    assertThat(worker.getView().getLocalAssignments()).isEmpty();
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.listTaskCounts()).containsOnly(1);
  }

  @Test
  void continuousFailuresPostponeRebalancingByAtMostOneMinute() {
    TestCluster cluster = startLargeCluster();
    List<TestNode> workers = cluster.nodes.subList(3, cluster.nodes.size());

    workers.subList(0, 29).forEach(worker -> restartNodes(cluster, List.of(worker)));
    assertThat(countIdleNodes(cluster)).isEqualTo(29);

    workers.subList(29, 32).forEach(worker -> restartNodes(cluster, List.of(worker)));
    int stepMoveCount = 1 + cluster.nodes.size() / 16;
    assertThat(countIdleNodes(cluster)).isLessThanOrEqualTo(32 - stepMoveCount);
  }

  @Test
  void massFailurePostponesRebalancingPastTheDeadline() {
    TestCluster cluster = startLargeCluster();
    List<TestNode> workers = cluster.nodes.subList(3, cluster.nodes.size());

    workers.subList(0, 29).forEach(worker -> restartNodes(cluster, List.of(worker)));
    restartNodes(cluster, workers.subList(29, 49));
    workers.subList(49, 52).forEach(worker -> restartNodes(cluster, List.of(worker)));

    assertThat(countIdleNodes(cluster)).isEqualTo(52);
  }

  /** Each node runs one task, and each failover postpones rebalancing by 3 s. */
  private static TestCluster startLargeCluster() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 100);
    cluster.createJob("job", cluster.nodes.size());
    cluster.simulator.runFor(Duration.ofSeconds(10));
    return cluster;
  }

  /** Takes 2 s. */
  private static void restartNodes(TestCluster cluster, List<TestNode> nodes) {
    nodes.forEach(node -> node.getProcess().kill());
    cluster.simulator.runFor(Duration.ofSeconds(1));
    nodes.forEach(TestNode::startProcess);
    cluster.simulator.runFor(Duration.ofSeconds(1));
  }

  private static long countIdleNodes(TestCluster cluster) {
    return cluster.listTaskCounts().stream().filter(taskCount -> taskCount == 0).count();
  }

  /** Reports each task of {@code nodes} once a second, and returns for how long they had any. */
  private static Duration reportCommitStalls(
      TestCluster cluster, List<TestNode> nodes, Duration duration) {
    int stalledSeconds = 0;
    for (int second = 0; second < duration.toSeconds(); second++) {
      boolean isStalled = false;
      for (TestNode node : nodes) {
        for (TaskAssignment owner : node.getView().getLocalAssignments()) {
          node.getControl().getFailureReporter().reportCommitStall(owner.task(), owner.epoch());
          isStalled = true;
        }
      }
      stalledSeconds += isStalled ? 1 : 0;
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }
    return Duration.ofSeconds(stalledSeconds);
  }
}
