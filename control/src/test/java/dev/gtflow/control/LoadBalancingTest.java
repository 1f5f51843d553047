package dev.gtflow.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Placement by load and capacity. Each node's CPU utilization follows from its tasks' loads. */
class LoadBalancingTest {
  private TestCluster cluster = new TestCluster(1, 3, 0);
  private ToIntFunction<TaskId> permilles = task -> 0;
  private int otherCpuPercent;
  private long storedBytes;
  private String lateNodeId = "";

  @Test
  void newTasksArePlacedByTheCpuLimits() {
    startNodes(3000, 3000, 1000);

    cluster.createJob("job", 7);

    assertThat(cluster.listTaskCounts()).containsExactly(3, 3, 1);
  }

  @Test
  void nodeThatWasSaturatedIsNotSlowWhileItFinishesItsBacklog() {
    startNodes(1000, 1000, 1000);
    JobInfo job = cluster.createJob("job", 3);
    permilles = task -> 800;
    runFor(Duration.ofSeconds(30));

    permilles = task -> 300;
    lateNodeId = cluster.nodes.get(0).id;
    runFor(Duration.ofSeconds(7));
    assertThat(cluster.listEpochs(job)).containsOnly(1L);

    runFor(Duration.ofSeconds(10));
    assertThat(cluster.getLeader().getView().getSlowNodes()).containsKey(lateNodeId);
  }

  @Test
  void lowerCpuLimitMovesLoadWithin30SecondsAndSurvivesTheLeader() {
    startNodes(3000, 3000, 3000);
    JobInfo job = cluster.createJob("job", 12);
    permilles = task -> 300 + 40 * task.partition();
    runFor(Duration.ofMinutes(2));

    TestNode limited = cluster.listFollowers().get(0);
    limited.getProcess().setMillicores(1000);
    runFor(Duration.ofSeconds(30));
    assertThat(computeMaxUtilization()).isLessThan(6240.0 / 7000 / 0.9);

    List<Long> epochs = cluster.listEpochs(job);
    runFor(Duration.ofMinutes(5));
    assertThat(cluster.listEpochs(job)).isEqualTo(epochs);

    cluster.getLeader().getProcess().kill();
    cluster.waitUntilOwned(job, cluster.listActiveNodes());
    assertThat(sumPermille(limited)).isBetween(6240 / 5, 6240 / 3);
  }

  @Test
  void unevenCountsWithEvenLoadsStayUnderANewLeader() {
    cluster = new TestCluster(1, 3, 2);
    startNodes(1000, 1000, 1000, 1000, 1000);
    JobInfo job = cluster.createJob("job", 15);
    permilles = task -> task.partition() < 2 ? 700 : 140;
    runFor(Duration.ofMinutes(3));
    assertThat(cluster.listTaskCounts()).containsExactlyInAnyOrder(1, 1, 4, 4, 5);
    List<Long> epochs = cluster.listEpochs(job);

    TestNode leader = cluster.getLeader();
    leader.getProcess().pause();
    cluster.simulator.runUntil(
        () -> cluster.listActiveNodes().stream().anyMatch(node -> node.getControl().isLeader()),
        TestCluster.TIMEOUT);
    leader.getProcess().resume();
    runFor(Duration.ofMinutes(10));

    assertThat(cluster.getLeader()).isNotSameAs(leader);
    assertThat(cluster.listEpochs(job)).isEqualTo(epochs);
  }

  @Test
  void nothingMovesWhileEveryNodeIsSaturated() {
    startNodes(1000, 1000, 1000);
    JobInfo job = cluster.createJob("job", 6);
    permilles = task -> task.partition() % 3 == 0 ? 450 : 100;
    otherCpuPercent = 70;

    runFor(Duration.ofMinutes(10));
    assertThat(cluster.listEpochs(job)).containsOnly(1L);
    assertThat(cluster.getLeader().getControl().findController().orElseThrow().getSurpluses())
        .isEmpty();

    otherCpuPercent = 0;
    runFor(Duration.ofSeconds(30));
    assertThat(computeMaxUtilization()).isLessThan(0.7);
  }

  @Test
  void hotSetThatKeepsChangingMovesNothingWhileThereIsHeadroom() {
    startNodes(1000, 1000, 1000);
    JobInfo job = cluster.createJob("job", 6);

    for (int round = 0; round < 20; round++) {
      int hotPartition = round % 6;
      permilles = task -> task.partition() == hotPartition ? 450 : 120;
      runFor(Duration.ofSeconds(30));
    }

    assertThat(cluster.listEpochs(job)).containsOnly(1L);
  }

  @Test
  void hotSetThatFollowsEachMoveCausesFewerAndFewer() {
    startNodes(1000, 1000, 1000);
    JobInfo job = cluster.createJob("job", 6);

    long firstHourSum = 0;
    for (int round = 0; round < 240; round++) {
      firstHourSum = round == 120 ? sumEpochs(job) : firstHourSum;
      List<TaskId> hotTasks =
          cluster.nodes.get(round % 3).getView().getLocalAssignments().stream()
              .map(TaskAssignment::task)
              .toList();
      permilles = task -> hotTasks.contains(task) ? 450 : 100;
      runFor(Duration.ofSeconds(30));
    }

    // Each of the six tasks may move once an hour for its load, and once to even the counts.
    assertThat(sumEpochs(job) - firstHourSum).isBetween(1L, 12L);
  }

  @Test
  void loadThatStartsOnOneNodeFirstSplitsNothing() {
    startNodes(1000, 1000, 1000);
    cluster.createJob("job", 3);
    runFor(Duration.ofSeconds(20));
    permilles = task -> task.partition() == 0 ? 250 : 0;
    runFor(Duration.ofSeconds(2));
    permilles = task -> task.partition() == 0 ? 250 : 170;

    for (int second = 0; second < 90; second++) {
      runFor(Duration.ofSeconds(1));
      assertThat(cluster.getLeader().getControl().findController().orElseThrow().getSurpluses())
          .isEmpty();
    }
  }

  @Test
  void addedNodeGetsTheSurplusOfEachRange() {
    startNodes(1000, 1000, 1000);
    JobInfo job = cluster.createJob("job", 3);
    permilles = task -> task.partition() < 3 ? 200 : 0;
    runFor(Duration.ofSeconds(20));
    assertThat(cluster.getLeader().getControl().findController().orElseThrow().getSurpluses())
        .isEmpty();

    TestNode added = cluster.addNode("m3", NodeRole.WORKER);
    added.startProcess();
    runFor(Duration.ofSeconds(10));
    assertThat(
            cluster.getLeader().getControl().findController().orElseThrow().getSurpluses().values())
        .hasSize(3)
        .allMatch(surplus -> surplus.shares().equals(List.of(0.25)));

    for (RangeMap.Entry entry : job.getRangeMap(0).entries()) {
      long splitHash = entry.range().start() / 4 + entry.range().end() / 4 * 3;
      cluster.awaitResult(
          cluster
              .getLeader()
              .getControl()
              .getJobCatalog()
              .changeRanges(job.id(), 0, RangeStep.Begin.createSplit(entry, splitHash)));
    }
    runFor(Duration.ofSeconds(1));
    assertThat(listPartitions(added)).containsExactlyInAnyOrder(4, 6, 8);
    assertThat(cluster.nodes.subList(0, 3).stream().map(LoadBalancingTest::listPartitions))
        .containsExactlyInAnyOrder(List.of(0, 3), List.of(1, 5), List.of(2, 7));
  }

  @ParameterizedTest
  @CsvSource({"45, false", "150, false", "450, true"})
  void largeClusterMovesOnlyHeavyTasksForTheirLoad(int permille, boolean isMoved) {
    cluster = new TestCluster(1, 64, 0);
    startNodes(Collections.nCopies(64, 1000).stream().mapToInt(each -> each).toArray());
    JobInfo job = cluster.createJob("job", 128);
    runFor(Duration.ofSeconds(30));
    List<Long> epochs = cluster.listEpochs(job);
    List<Integer> hotPartitions =
        cluster.nodes.stream()
            .map(LoadBalancingTest::listPartitions)
            .filter(list -> list.size() > 1)
            .findFirst()
            .orElseThrow();
    permilles = task -> hotPartitions.contains(task.partition()) ? permille : 2;

    runFor(Duration.ofSeconds(90));

    assertThat(!cluster.listEpochs(job).equals(epochs)).isEqualTo(isMoved);
  }

  @Test
  void taskWithLargeStateMovesOnlyForALastingExcess() {
    startNodes(1000, 1000, 1000);
    storedBytes = 1200L << 20;
    JobInfo job = cluster.createJob("job", 6);
    permilles = task -> 200;
    runFor(Duration.ofSeconds(30));
    List<Integer> hotPartitions = listPartitions(cluster.nodes.get(0));

    permilles = task -> hotPartitions.contains(task.partition()) ? 450 : 150;
    runFor(Duration.ofSeconds(90));
    assertThat(cluster.listEpochs(job)).containsOnly(1L);

    runFor(Duration.ofSeconds(30));
    assertThat(listPartitions(cluster.nodes.get(0))).isNotEqualTo(hotPartitions);
  }

  @Test
  void newStageWithATaskForEachServerUsesTheRelaysToo() {
    cluster = TestCluster.startCluster(1, 64, 0);

    cluster.createJob("job", 64, 64);

    assertThat(cluster.listTaskCounts()).containsOnly(2);
  }

  private void startNodes(int... millicores) {
    for (int index = 0; index < millicores.length; index++) {
      cluster.nodes.get(index).millicores = millicores[index];
      cluster.nodes.get(index).startProcess();
    }
    cluster.waitUntilConnected();
  }

  private void runFor(Duration duration) {
    for (long second = 0; second < duration.toSeconds(); second++) {
      for (TestNode node : cluster.listActiveNodes()) {
        node.getProcess()
            .setCpuPercent((int) Math.min(100, otherCpuPercent + 100 * computeUtilization(node)));
        node.getControl()
            .setHealthSources(
                () -> CompletableFuture.completedFuture(true),
                () -> node.getView().getLocalAssignments().stream().map(this::createLoad).toList());
      }
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }
  }

  private long sumEpochs(JobInfo job) {
    return cluster.listEpochs(job).stream().mapToLong(epoch -> epoch).sum();
  }

  private TaskLoad createLoad(TaskAssignment owner) {
    return new TaskLoad(
        owner.task(),
        owner.epoch(),
        owner.nodeId().equals(lateNodeId) ? 3000 : 300,
        50_000,
        10,
        permilles.applyAsInt(owner.task()),
        permilles.applyAsInt(owner.task()),
        0,
        storedBytes);
  }

  private static List<Integer> listPartitions(TestNode node) {
    return node.getView().getLocalAssignments().stream()
        .map(owner -> owner.task().partition())
        .sorted()
        .toList();
  }

  private int sumPermille(TestNode node) {
    return node.getView().getLocalAssignments().stream()
        .map(TaskAssignment::task)
        .mapToInt(permilles)
        .sum();
  }

  private double computeUtilization(TestNode node) {
    return (double) sumPermille(node) / node.getProcess().readMillicores();
  }

  private double computeMaxUtilization() {
    return cluster.nodes.stream().mapToDouble(this::computeUtilization).max().orElseThrow();
  }
}
