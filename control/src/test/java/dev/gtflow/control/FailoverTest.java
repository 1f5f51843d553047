package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.metadata.Failover;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.simulator.SimulatedProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FailoverTest {
  private static final int SEED_COUNT = 10;

  private static TestNode chooseVictim(TestCluster cluster, String kind) {
    return switch (kind) {
      case "leader" -> cluster.getLeader();
      case "follower" -> cluster.listFollowers().get(0);
      default -> cluster.getLastNode();
    };
  }

  private static Duration measureWorstFailover(
      String victimKind, Consumer<SimulatedProcess> fault) {
    List<Duration> durations = new ArrayList<>();
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      TestCluster cluster = TestCluster.startCluster(seed, 3 + seed % 2 * 2, 3);
      JobInfo job = cluster.createJob("job", 16);
      cluster.simulator.runFor(Duration.ofMillis(2000 + 97L * seed));
      fault.accept(chooseVictim(cluster, victimKind).getProcess());
      durations.add(cluster.waitUntilOwned(job, cluster.listActiveNodes()));
      assertThat(cluster.getLeader().getControl().getRecentFailovers()).hasSize(1);
    }
    return Collections.max(durations);
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "worker"})
  void reassignsWithin300MillisecondsOfKill(String victimKind) {
    assertThat(measureWorstFailover(victimKind, SimulatedProcess::kill))
        .isLessThan(Duration.ofMillis(300));
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "worker"})
  void reassignsWithin2300MillisecondsOfPause(String victimKind) {
    assertThat(measureWorstFailover(victimKind, SimulatedProcess::pause))
        .isLessThan(Duration.ofMillis(2300));
  }

  @ParameterizedTest
  @ValueSource(strings = {"leader", "follower", "worker"})
  void resumedNodeAccusesNobodyAndRegainsItsShare(String victimKind) {
    TestCluster cluster = TestCluster.startCluster(1, 3, 3);
    cluster.createJob("job", 12, 6);
    TestNode victim = chooseVictim(cluster, victimKind);
    victim.getProcess().pause();
    cluster.simulator.runFor(Duration.ofSeconds(10));
    victim.getProcess().resume();
    cluster.simulator.runFor(Duration.ofSeconds(15));

    assertThat(cluster.listTaskCounts()).containsOnly(3);
    assertThat(victim.getControl().getRecentFailovers())
        .extracting(Failover::nodeId)
        .containsExactly(victim.id);
  }

  @Test
  void pauseOfAllNodesMovesNothing() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 6);
    JobInfo job = cluster.createJob("job", 9);
    cluster.nodes.forEach(node -> node.getProcess().pause());
    cluster.simulator.runFor(Duration.ofSeconds(20));
    cluster.nodes.forEach(node -> node.getProcess().resume());
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @Test
  void failsOverWholeMachineInOneTimeout() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 9);
    JobInfo job = cluster.createJob("job", 24);
    for (int index = cluster.nodes.indexOf(cluster.listFollowers().get(0));
        index < 12;
        index += 3) {
      cluster.nodes.get(index).getProcess().losePower();
    }

    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isLessThan(Duration.ofMillis(2300));
    assertThat(cluster.listTaskCounts()).containsOnly(3);
    assertThat(cluster.listEpochs(job)).containsOnly(1L, 2L);
  }

  @Test
  void staggeredRestartOfAllNodesAssignsEachTaskOnce() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 9);
    JobInfo job = cluster.createJob("job", 8, 4);
    cluster.nodes.forEach(node -> node.getProcess().kill());
    Set<TaskAssignment> receivedAssignments = new HashSet<>();
    for (TestNode node : cluster.nodes) {
      node.startProcess();
      node.getView()
          .addListener(() -> receivedAssignments.addAll(node.getView().getLocalAssignments()));
      cluster.simulator.runFor(Duration.ofMillis(700));
    }

    assertThat(cluster.listTaskCounts()).containsOnly(1);
    assertThat(receivedAssignments)
        .extracting(TaskAssignment::task)
        .containsExactlyInAnyOrderElementsOf(job.listTasks());
    // On a worker, epoch 2 only fences the previous process.
    for (TestNode node : cluster.nodes) {
      assertThat(node.getView().getLocalAssignments())
          .extracting(TaskAssignment::epoch)
          .containsExactly(node.getControl().getRole() == NodeRole.WORKER ? 3L : 2L);
    }
  }

  @Test
  void repeatedShortPausesCauseFewFailovers() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    cluster.createJob("job", 6);
    TestNode overloaded = cluster.listFollowers().get(0);
    for (int cycle = 0; cycle < 12; cycle++) {
      overloaded.getProcess().pause();
      cluster.simulator.runFor(Duration.ofMillis(2500));
      overloaded.getProcess().resume();
      cluster.simulator.runFor(Duration.ofMillis(1500));
    }

    assertThat(cluster.getLeader().getControl().getRecentFailovers()).hasSize(1);
  }

  @Test
  void isolatedFalseSuspicionDoesNotDelayFailoverOfAnotherNode() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    JobInfo job = cluster.createJob("job", 6);
    List<TestNode> followers = cluster.listFollowers();
    pauseNode(cluster, followers.get(0), Duration.ofMillis(2500));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    assertThat(cluster.getLeader().getControl().getRecentFailovers()).hasSize(1);

    followers.get(1).getProcess().pause();
    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isBetween(Duration.ofSeconds(1), Duration.ofMillis(2300));
  }

  @Test
  void isolatedFalseSuspicionsDoubleTheTimeoutOnlyOnce() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    JobInfo job = cluster.createJob("job", 6);
    TestNode follower = cluster.listFollowers().get(0);
    for (int pauseSeconds : new int[] {3, 6}) {
      pauseNode(cluster, follower, Duration.ofSeconds(pauseSeconds));
      cluster.simulator.runFor(Duration.ofSeconds(20));
    }
    assertThat(cluster.getLeader().getControl().getRecentFailovers()).hasSize(2);

    follower.getProcess().pause();
    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isBetween(Duration.ofSeconds(3), Duration.ofMillis(4300));
  }

  @Test
  void successiveFalseSuspicionsLengthenEveryTimeout() {
    TestCluster cluster = TestCluster.startCluster(1, 7, 0);
    cluster.createJob("job", 14);
    for (TestNode follower : cluster.listFollowers()) {
      pauseNode(cluster, follower, Duration.ofMillis(2500));
      cluster.simulator.runFor(Duration.ofSeconds(3));
    }

    assertThat(cluster.getLeader().getControl().getRecentFailovers()).hasSize(2);
  }

  @Test
  void drainedNodeRegainsTasksWithoutBackoff() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    cluster.createJob("job", 3);
    TestNode follower = cluster.listFollowers().get(0);
    for (int cycle = 0; cycle < 4; cycle++) {
      cluster.waitUntil(
          "drain", follower.getControl().getNodeCatalog().drainNode(follower.id)::isDone);
      restartNode(cluster, follower);
      assertThat(waitUntilBalanced(cluster)).isLessThan(Duration.ofSeconds(5));
    }
  }

  @Test
  void backoffNeverKeepsAllTasksOnOneNode() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    cluster.createJob("job", 6);
    List<TestNode> followers = cluster.listFollowers();
    for (int cycle = 0; cycle < 5; cycle++) {
      restartNode(cluster, followers.get(0));
    }
    cluster.simulator.runFor(Duration.ofSeconds(8));
    assertThat(cluster.listTaskCounts()).containsExactlyInAnyOrder(0, 3, 3);

    for (int cycle = 0; cycle < 4; cycle++) {
      restartNode(cluster, followers.get(1));
    }
    cluster.simulator.runFor(Duration.ofSeconds(8));
    assertThat(cluster.listTaskCounts()).allMatch(count -> count <= 3);
  }

  private static Duration waitUntilBalanced(TestCluster cluster) {
    return cluster.waitUntil("balance", () -> !cluster.listTaskCounts().contains(0));
  }

  private static void restartNode(TestCluster cluster, TestNode node) {
    node.getProcess().kill();
    cluster.simulator.runFor(Duration.ofSeconds(1));
    node.startProcess();
    cluster.simulator.runFor(Duration.ofSeconds(2));
  }

  private static void pauseNode(TestCluster cluster, TestNode node, Duration duration) {
    node.getProcess().pause();
    cluster.simulator.runFor(duration);
    node.getProcess().resume();
  }

  @Test
  void silentWorkerGetsMoreTimeWhileOtherWorkersAreLate() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 9);
    cluster.createJob("job", 12);
    starveWorkers(cluster, 2);

    cluster.getLastNode().getProcess().pause();
    starveWorkers(cluster, 4);
    assertThat(cluster.getLeader().getControl().getRecentFailovers()).isEmpty();

    starveWorkers(cluster, 3);
    assertThat(cluster.getLeader().getControl().getRecentFailovers())
        .extracting(Failover::nodeId)
        .containsExactly(cluster.getLastNode().id);
  }

  /** Lets four workers run for only 50 ms of every 1.5 s. */
  private static void starveWorkers(TestCluster cluster, int cycleCount) {
    List<TestNode> workers = cluster.nodes.subList(3, 7);
    for (int cycle = 0; cycle < cycleCount; cycle++) {
      workers.forEach(node -> node.getProcess().pause());
      cluster.simulator.runFor(Duration.ofMillis(1450));
      workers.forEach(node -> node.getProcess().resume());
      cluster.simulator.runFor(Duration.ofMillis(50));
    }
  }

  @Test
  void movesTaskThatCannotCommit() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 1);
    cluster.createJob("job", 4);
    TestNode owner = cluster.getLastNode();
    TaskId task = owner.getView().getLocalAssignments().iterator().next().task();
    for (int second = 0; second < 8; second++) {
      owner.getControl().getFailureReporter().reportCommitStall(task, 1);
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(owner.getView().findAssignment(task).orElseThrow().nodeId()).isNotEqualTo(owner.id);
    assertThat(cluster.getLeader().countStaleEpochs()).isPositive();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10})
  void electsLeaderWhenEverySyncTakesUpToOneSecond(long seed) {
    TestCluster cluster = TestCluster.startCluster(seed, 5, 0);
    JobInfo job = cluster.createJob("job", 5);
    cluster.nodes.forEach(node -> node.disk.setMaxSyncLatency(Duration.ofSeconds(1)));
    cluster.getLeader().getProcess().kill();

    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isLessThan(Duration.ofSeconds(15));
  }

  @Test
  void leaderWithFullDiskIsReplacedAndKeepsItsTasks() {
    TestCluster cluster = TestCluster.startCluster(1, 3, 0);
    JobInfo job = cluster.createJob("job", 3);
    TestNode leader = cluster.getLeader();
    leader.disk.setCapacityBytes(leader.disk.getUsedBytes());
    cluster.createJob("while-full", 3);
    assertThat(cluster.listEpochs(job)).containsOnly(1L);

    leader.disk.setCapacityBytes(Long.MAX_VALUE);
    cluster.getLeader().getProcess().kill();
    assertThat(cluster.createJob("after", 3).id()).isEqualTo(3);
  }
}
