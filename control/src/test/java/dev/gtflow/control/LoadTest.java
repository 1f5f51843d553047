package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskLoad;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToDoubleFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement by the loads that each test makes the nodes report. */
class LoadTest {
  private static final long MEBIBYTE = 1 << 20;

  private final TestCluster cluster = TestCluster.startCluster(1, 5, 0);
  private final JobInfo job = cluster.createJob("job", 10);

  @Test
  void slowLeaderLosesItsTasksAndItsRoleUntilItPassesATest() {
    TestNode slow = cluster.getLeader();
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    cluster.simulator.getNetwork().slowDownInterface(slow.address, 100_000, Duration.ZERO);
    reportLoads(
        cluster, owner -> createLoad(owner, owner.nodeId().equals(slow.id) ? 2000 : 300, 100, 0));

    assertThat(cluster.waitUntilOwned(job, cluster.listNodesExcept(slow)))
        .isLessThan(Duration.ofSeconds(4));
    List<Long> epochs = cluster.listEpochs(job);
    cluster.simulator.runFor(Duration.ofMinutes(15));
    assertThat(cluster.getLeader()).isNotSameAs(slow);
    assertThat(cluster.listEpochs(job)).isEqualTo(epochs);

    cluster.simulator.getNetwork().heal();
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofSeconds(140));
    assertThat(cluster.listTaskCounts()).containsOnly(2);
  }

  @ParameterizedTest
  @CsvSource({"0, network", "60, memory: the garbage collector paused it"})
  void lateNodeIsSlowForItsCollectorIfThatPausesIt(int pausePercent, String expectedCause) {
    TestNode slow = cluster.listFollowers().get(0);
    reportLoads(
        cluster, owner -> createLoad(owner, owner.nodeId().equals(slow.id) ? 3000 : 300, 100, 0));
    Map<String, String> causes = Map.of();

    for (int step = 0; step < 600 && causes.isEmpty(); step++) {
      slow.getProcess().addCollectorPause(Duration.ofMillis(pausePercent));
      cluster.simulator.runFor(Duration.ofMillis(100));
      causes = cluster.getLeader().getView().getSlowNodes();
    }

    assertThat(causes.get(slow.id)).startsWith(expectedCause);
  }

  @Test
  void lateNodeKeepsTasksWithLargeStateForLonger() {
    TestNode slow = cluster.listFollowers().get(0);
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    reportLoads(
        cluster,
        owner ->
            new TaskLoad(
                owner.task(),
                owner.epoch(),
                owner.nodeId().equals(slow.id) ? 3000 : 300,
                50_000,
                10,
                100,
                100,
                0,
                1L << 30));

    assertThat(cluster.waitUntilOwned(job, cluster.listNodesExcept(slow)))
        .isBetween(Duration.ofSeconds(15), Duration.ofSeconds(25));
  }

  @Test
  void nodeWithLimitedCpuLosesItsTasksUntilTheLimitEnds() {
    TestNode slow = cluster.listFollowers().get(0);
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    slow.getProcess().limitCpu(Duration.ofMillis(70));

    assertThat(cluster.waitUntilOwned(job, cluster.listNodesExcept(slow)))
        .isLessThan(Duration.ofSeconds(5));
    List<Long> epochs = cluster.listEpochs(job);
    cluster.simulator.runFor(Duration.ofMinutes(3));
    assertThat(cluster.listEpochs(job)).isEqualTo(epochs);
    assertThat(cluster.getLeader().getView().getSlowNodes().get(slow.id)).startsWith("CPU");
    slow.getProcess().limitCpu(Duration.ZERO);
    cluster.simulator.runFor(Duration.ofSeconds(80));
    assertThat(cluster.listTaskCounts()).containsOnly(2);
  }

  @Test
  void pausesWhileANewJobStartsMoveNothing() {
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    TestNode slow = cluster.listFollowers().get(0);

    slow.getProcess().limitCpu(Duration.ofMillis(70));
    cluster.simulator.runFor(Duration.ofSeconds(9));

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
    assertThat(cluster.waitUntilOwned(job, cluster.listNodesExcept(slow)))
        .isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void equalOverloadOfAllNodesMovesNothing() {
    for (long lagMillis : new long[] {300, 20_000, 300}) {
      reportLoads(cluster, owner -> createLoad(owner, lagMillis, 100, 0));
      cluster.simulator.runFor(Duration.ofMinutes(1));
    }

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @Test
  void starvedProcessesOnSaturatedMachinesKeepTheirTasks() {
    TestCluster wide = TestCluster.startCluster(1, 3, 27);
    JobInfo wideJob = wide.createJob("job", 30);
    wide.nodes.forEach(node -> node.getProcess().setCpuPercent(100));
    reportLoads(wide, owner -> createLoad(owner, 300, 100, 0));
    wide.simulator.runFor(Duration.ofSeconds(5));
    for (int cycle = 0; cycle < 60; cycle++) {
      wide.nodes.subList(20, 30).forEach(node -> node.getProcess().pause());
      wide.simulator.runFor(Duration.ofMillis(400));
      wide.nodes.forEach(node -> node.getProcess().resume());
      wide.simulator.runFor(Duration.ofMillis(20));
    }

    assertThat(wide.listEpochs(wideJob)).filteredOn(epoch -> epoch > 1).hasSizeLessThan(2);
  }

  @Test
  void stallsMoveNothingWhileMostNodesAreStarved() {
    TestNode stalled = cluster.listFollowers().get(0);
    for (int cycle = 0; cycle < 100; cycle++) {
      cluster.nodes.forEach(node -> node.getProcess().pause());
      cluster.simulator.runFor(Duration.ofMillis(400));
      cluster.nodes.forEach(node -> node.getProcess().resume());
      stalled
          .getView()
          .getLocalAssignments()
          .forEach(
              owner ->
                  stalled
                      .getControl()
                      .getFailureReporter()
                      .reportCommitStall(owner.task(), owner.epoch()));
      cluster.simulator.runFor(Duration.ofMillis(20));
    }

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @Test
  void silenceMustLastLongerWhileMostCommitsAreSlow() {
    TestNode silent = cluster.listFollowers().get(0);
    reportLoads(cluster, owner -> createCommitLoad(owner, 1500));
    cluster.simulator.runFor(Duration.ofSeconds(10));

    silent.getProcess().pause();
    cluster.simulator.runFor(Duration.ofSeconds(7));
    silent.getProcess().resume();
    cluster.simulator.runFor(Duration.ofSeconds(5));
    assertThat(cluster.listEpochs(job)).containsOnly(1L);

    silent.getProcess().pause();
    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isLessThan(Duration.ofSeconds(9));
  }

  @Test
  void failureThatStallsAllCommitsIsDetectedInTheConfiguredTime() {
    reportLoads(cluster, owner -> createCommitLoad(owner, 1500));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    reportLoads(cluster, owner -> createCommitLoad(owner, 10));
    cluster.simulator.runFor(Duration.ofSeconds(25));

    cluster.listFollowers().subList(0, 2).forEach(node -> node.getProcess().pause());
    reportLoads(cluster, owner -> createCommitLoad(owner, 1500));

    assertThat(cluster.waitUntilOwned(job, cluster.listActiveNodes()))
        .isLessThan(Duration.ofMillis(2200));
  }

  @Test
  void lastNodeToFinishACommonBacklogKeepsItsTasks() {
    TestNode last = cluster.listFollowers().get(0);
    reportLoads(cluster, owner -> createCommitLoad(owner, 3000));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    reportLoads(
        cluster, owner -> createCommitLoad(owner, owner.nodeId().equals(last.id) ? 8000 : 10));
    cluster.simulator.runFor(Duration.ofSeconds(18));

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
    assertThat(cluster.waitUntilOwned(job, cluster.listNodesExcept(last)))
        .isLessThan(Duration.ofSeconds(10));
  }

  @Test
  void onlyAContinuousStallMovesTasksWhileMostCommitsAreSlow() {
    TestNode stalled = cluster.listFollowers().get(0);
    reportLoads(cluster, owner -> createCommitLoad(owner, 3000));
    cluster.simulator.runFor(Duration.ofSeconds(5));

    reportStalls(stalled, 20, Duration.ofSeconds(3));
    assertThat(cluster.listEpochs(job)).containsOnly(1L);

    reportStalls(stalled, 16, Duration.ofSeconds(1));
    assertThat(stalled.getView().getLocalAssignments()).isEmpty();
  }

  private void reportStalls(TestNode node, int reportCount, Duration interval) {
    TaskAssignment owner = node.getView().getLocalAssignments().iterator().next();
    for (int index = 0; index < reportCount; index++) {
      node.getControl().getFailureReporter().reportCommitStall(owner.task(), owner.epoch());
      cluster.simulator.runFor(interval);
    }
  }

  private static TaskLoad createCommitLoad(TaskAssignment owner, long commitMillis) {
    return new TaskLoad(owner.task(), owner.epoch(), 300, MEBIBYTE, commitMillis, 100, 0);
  }

  @Test
  void pausesDuringALongRestoreDoNotRestartIt() {
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 2000 * MEBIBYTE));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    TestNode restoring = cluster.listNodesExcept(cluster.getLeader()).get(0);
    restoring
        .getControl()
        .setHealthSources(() -> CompletableFuture.completedFuture(true), List::of);
    for (int cycle = 0; cycle < 40; cycle++) {
      restoring.getProcess().pause();
      cluster.simulator.runFor(Duration.ofMillis(400));
      restoring.getProcess().resume();
      cluster.simulator.runFor(Duration.ofMillis(20));
    }

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void pausesDuringATakeoverMustLastLongerToMoveTasks(boolean isRestoring) {
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofSeconds(20));
    TestNode failed = cluster.listFollowers().get(0);
    failed.getProcess().kill();
    cluster.waitUntilOwned(job, cluster.listNodesExcept(failed));
    TestNode successor =
        cluster.listNodesExcept(failed).stream()
            .filter(node -> node.getView().getLocalAssignments().size() > 2)
            .findFirst()
            .orElseThrow();
    List<Long> epochs = cluster.listEpochs(job);
    if (isRestoring) {
      successor
          .getControl()
          .setHealthSources(() -> CompletableFuture.completedFuture(true), List::of);
    }

    successor.getProcess().limitCpu(Duration.ofMillis(70));
    cluster.simulator.runFor(Duration.ofSeconds(8));
    assertThat(cluster.listEpochs(job)).isEqualTo(epochs);

    cluster.simulator.runFor(Duration.ofSeconds(8));
    assertThat(successor.getView().getLocalAssignments()).isEmpty();
  }

  @Test
  void rebalancingLeavesTasksThatHaveStoppedRunning() {
    TestNode restarted = cluster.listFollowers().get(0);
    restarted.getProcess().kill();
    cluster.waitUntilOwned(job, cluster.listNodesExcept(restarted));
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    cluster.nodes.forEach(
        node ->
            node.getControl()
                .setHealthSources(() -> CompletableFuture.completedFuture(true), List::of));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    List<Long> epochs = cluster.listEpochs(job);

    restarted.startProcess();
    cluster.simulator.runFor(Duration.ofMinutes(2));

    assertThat(cluster.listEpochs(job)).isEqualTo(epochs);
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofMinutes(1));
    assertThat(cluster.listTaskCounts()).containsOnly(2);
  }

  @Test
  void commitsThatWaitForAPausedMajorityDoNotMakeTheirOwnerSlow() {
    TestNode survivor = cluster.getLeader();
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    reportLoads(
        cluster,
        owner ->
            new TaskLoad(
                owner.task(),
                owner.epoch(),
                300,
                50_000,
                owner.nodeId().equals(survivor.id) ? 2000 : 10,
                100,
                0));
    cluster.listFollowers().forEach(node -> node.getProcess().pause());
    cluster.simulator.runFor(Duration.ofMillis(2500));
    reportLoads(cluster, owner -> createLoad(owner, 300, 100, 0));
    cluster.nodes.forEach(node -> node.getProcess().resume());

    assertThat(
            cluster.simulator.runUntil(
                () -> survivor.getView().getSlowNodes().containsKey(survivor.id),
                Duration.ofSeconds(15)))
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({
    "5, 10, 0, false",
    "5, 200, 0, false",
    "5, 300, 0, true",
    "0, 200, 100, false",
    "0, 400, 50, false",
    "0, 400, 100, true"
  })
  void returningServerOfALargeClusterGetsATaskOnlyFromABusyPair(
      int followerIndex, int busyPermille, int cpuPercent, boolean isMoved) {
    // The first follower is a relay, which only relieves a node that its tasks saturate.
    TestCluster wide = TestCluster.startCluster(1, 64, 0);
    JobInfo wideJob = wide.createJob("job", 64);
    TestNode failed = wide.listFollowers().get(followerIndex);
    failed.getProcess().kill();
    wide.waitUntilOwned(wideJob, wide.listNodesExcept(failed));
    wide.listActiveNodes().forEach(node -> node.getProcess().setCpuPercent(cpuPercent));
    failed.startProcess();
    reportLoads(wide, owner -> createLoad(owner, 300, busyPermille, 0));
    List<Long> epochs = wide.listEpochs(wideJob);

    wide.simulator.runFor(Duration.ofMinutes(1));

    assertThat(!wide.listEpochs(wideJob).equals(epochs)).isEqualTo(isMoved);
  }

  @ParameterizedTest
  @CsvSource({"10, false", "200, true"})
  void rebalancingSeparatesOnlyBusyPairsAfterAMassFailover(int busyPermille, boolean isSeparated) {
    TestCluster wide = TestCluster.startCluster(1, 3, 37);
    JobInfo wideJob = wide.createJob("job", 30, 10);
    reportLoads(wide, owner -> createLoad(owner, 300, busyPermille, 0));
    wide.simulator.runFor(Duration.ofSeconds(15));
    wide.nodes.stream()
        .filter(node -> node.role == NodeRole.WORKER)
        .filter(
            node ->
                node.getView().getLocalAssignments().stream()
                    .allMatch(owner -> owner.task().partition() % 5 < 2))
        .forEach(node -> node.getProcess().kill());
    wide.waitUntilOwned(wideJob, wide.listActiveNodes());
    List<Long> epochs = wide.listEpochs(wideJob);

    wide.simulator.runFor(Duration.ofMinutes(1));

    assertThat(!wide.listEpochs(wideJob).equals(epochs)).isEqualTo(isSeparated);
  }

  @Test
  void heavyTaskIsNoEvidenceAgainstItsNode() {
    reportLoads(
        cluster,
        owner ->
            owner.task().partition() == 0
                ? createLoad(owner, 20_000, 950, 0)
                : createLoad(owner, 300, 100, 0));
    cluster.simulator.runFor(Duration.ofMinutes(2));

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @Test
  void heavyTaskFailsOverToAnIdleNode() {
    TestCluster wide = TestCluster.startCluster(1, 3, 27);
    JobInfo wideJob = wide.createJob("job", 20, 4);
    reportLoads(wide, owner -> createLoad(owner, 300, owner.task().groupId() == 1 ? 400 : 10, 0));
    wide.simulator.runFor(Duration.ofSeconds(5));

    wide.nodes.stream()
        .filter(
            node ->
                node.getView().getLocalAssignments().stream()
                    .anyMatch(owner -> owner.task().groupId() == 1))
        .findFirst()
        .orElseThrow()
        .getProcess()
        .kill();
    wide.waitUntilOwned(wideJob, wide.listActiveNodes());

    assertThat(wide.listTaskCounts()).containsOnly(0, 1);
  }

  @Test
  void taskThatFitsNowhereSpillsUnderANewLeader() {
    TestCluster full = new TestCluster(1, 3, 0);
    full.nodes.forEach(node -> node.profile = new NodeProfile("", 1, 100 * MEBIBYTE));
    full.nodes.forEach(TestNode::startProcess);
    full.waitUntilConnected();
    JobInfo fullJob = full.createJob("job", 3);
    reportLoads(full, owner -> createLoad(owner, 0, 0, 92 * MEBIBYTE));
    full.simulator.runFor(Duration.ofSeconds(5));

    TestNode leader = full.getLeader();
    leader.getProcess().kill();
    full.simulator.runFor(Duration.ofSeconds(20));
    assertThat(full.listTaskCounts()).containsExactlyInAnyOrder(1, 2);

    leader.startProcess();
    full.waitUntilOwned(fullJob, full.nodes);
    full.simulator.runFor(Duration.ofSeconds(60));
    assertThat(full.listTaskCounts()).containsOnly(1);
  }

  @Test
  void taskSpillsOnAFullNodeForADrainButNotForASlowOwner() {
    TestCluster full = slowDownFullNode();
    TestNode slow = full.listFollowers().get(0);
    assertThat(slow.getView().getSlowNodes()).containsKey(slow.id);
    assertThat(full.listTaskCounts()).containsOnly(1);

    full.awaitResult(slow.getControl().getNodeCatalog().drainNode(slow.id));

    assertThat(slow.getView().getLocalAssignments()).isEmpty();
  }

  /** Producers are throttled by the fullest machine, whose tasks are the late ones. */
  @Test
  void machinesAtHalfSpeedGetHalfAsManyTasks() {
    TestCluster mixed = TestCluster.startCluster(1, 9, 0);
    JobInfo mixedJob = mixed.createJob("job", 90);
    ToDoubleFunction<TestNode> work =
        node ->
            node.getView().getLocalAssignments().size()
                * (mixed.nodes.indexOf(node) < 3 ? 2.0 : 1.0);
    Set<String> saturatedIds = new HashSet<>();
    reportLoads(
        mixed,
        owner -> createLoad(owner, saturatedIds.contains(owner.nodeId()) ? 5000 : 300, 100, 0));
    double maxWork = 0;
    List<Long> epochs = List.of();
    for (int second = 0; second < 300; second++) {
      maxWork = mixed.nodes.stream().mapToDouble(work).max().orElseThrow();
      saturatedIds.clear();
      for (TestNode node : mixed.nodes) {
        node.getProcess().setCpuPercent((int) (100 * work.applyAsDouble(node) / maxWork));
        if (work.applyAsDouble(node) == maxWork) {
          saturatedIds.add(node.id);
        }
      }
      mixed.simulator.runFor(Duration.ofSeconds(1));
      epochs = second == 120 ? mixed.listEpochs(mixedJob) : epochs;
    }

    assertThat(90 / 7.5 / maxWork).as("share of the summed capacity").isGreaterThan(0.85);
    assertThat(mixed.listEpochs(mixedJob)).isEqualTo(epochs);

    saturatedIds.clear();
    mixed.nodes.forEach(
        node -> node.getProcess().setCpuPercent(mixed.nodes.indexOf(node) < 3 ? 2 : 3));
    mixed.simulator.runFor(Duration.ofMinutes(12));
    assertThat(mixed.listEpochs(mixedJob)).as("epochs after the load has left").isEqualTo(epochs);

    mixed.nodes.forEach(
        node -> node.getProcess().setCpuPercent(mixed.nodes.indexOf(node) < 3 ? 25 : 50));
    mixed.simulator.runFor(Duration.ofMinutes(1));
    assertThat(mixed.nodes.get(0).getView().getLocalAssignments()).hasSize(10);
  }

  private static TestCluster slowDownFullNode() {
    TestCluster full = new TestCluster(1, 3, 0);
    full.nodes.forEach(node -> node.profile = new NodeProfile("", 1, 100 * MEBIBYTE));
    full.nodes.forEach(TestNode::startProcess);
    full.waitUntilConnected();
    full.createJob("job", 3);
    TestNode slow = full.listFollowers().get(0);
    reportLoads(
        full,
        owner ->
            new TaskLoad(
                owner.task(),
                owner.epoch(),
                owner.nodeId().equals(slow.id) ? 2000 : 300,
                50_000,
                10,
                100,
                92 * MEBIBYTE));
    full.simulator.getNetwork().slowDownInterface(slow.address, 50_000, Duration.ZERO);
    full.simulator.runFor(Duration.ofSeconds(30));
    return full;
  }

  private static TaskLoad createLoad(
      TaskAssignment owner, long lagMillis, int busyPermille, long stateBytes) {
    return new TaskLoad(
        owner.task(), owner.epoch(), lagMillis, 50_000, 10, busyPermille, stateBytes);
  }

  private static void reportLoads(TestCluster target, Function<TaskAssignment, TaskLoad> loads) {
    for (TestNode node : target.nodes) {
      node.getControl()
          .setHealthSources(
              () -> CompletableFuture.completedFuture(true),
              () -> node.getView().getLocalAssignments().stream().map(loads).toList());
    }
  }
}
