package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.runtime.spec.TaskSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class HotStandbyTest {
  private static final int KEY_COUNT = 6_000;

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void failoverDoesNotReadTheStateFromTheLog(String victimId) {
    assertThat(countEntriesReadByFailover(victimId, false)).isGreaterThanOrEqualTo(10);
    assertThat(countEntriesReadByFailover(victimId, true)).isZero();
  }

  @ParameterizedTest
  @CsvSource({"a, 16, true", "b, 16, true", "c, 16, true", "a, 5, false"})
  void largeStateHasAStandbyByDefaultIfThereIsRoom(
      String victimId, long limitGibibytes, boolean isStandbyExpected) {
    AdminCluster cluster = deployLargeState(limitGibibytes);

    assertThat(countEntriesReadByFailover(cluster, victimId) == 0).isEqualTo(isStandbyExpected);
  }

  @ParameterizedTest
  @CsvSource({"a, b", "a, c", "b, a", "b, c", "c, a", "c, b"})
  void failoverUsesAStandbyThatHasJustPaused(String victimId, String pausedId) {
    AdminCluster cluster = deployLargeState(16);
    Runnable fault =
        () -> {
          cluster.getProcess(pausedId).pause();
          cluster.simulator.runFor(Duration.ofMillis(1000));
          cluster.getProcess(pausedId).resume();
          cluster.simulator.runFor(Duration.ofMillis(100));
          cluster.getProcess(victimId).kill();
        };

    assertThat(countEntriesReadAfterFault(cluster, victimId, fault)).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b", "c"})
  void tasksOfARunningNodeWithStalledCommitsMoveToTheirStandbys(String victimId) {
    AdminCluster cluster = deployLargeState(16);
    ControlPlane control = cluster.getNode(victimId).getControl();
    Runnable fault =
        () -> {
          for (int second = 0; second < 8; second++) {
            control
                .getClusterView()
                .getLocalAssignments()
                .forEach(
                    owner ->
                        control
                            .getFailureReporter()
                            .reportCommitStall(owner.task(), owner.epoch()));
            cluster.simulator.runFor(Duration.ofSeconds(1));
          }
          assertThat(control.getClusterView().getLocalAssignments()).isEmpty();
        };

    assertThat(countEntriesReadAfterFault(cluster, victimId, fault)).isZero();
  }

  private static AdminCluster deployLargeState(long limitGibibytes) {
    AdminCluster cluster = new AdminCluster(1);
    for (String nodeId : List.of("a", "b", "c")) {
      cluster.restartNode(nodeId, new NodeProfile("", 1, limitGibibytes << 30));
      cluster.simulator.runFor(Duration.ofSeconds(10));
      ControlPlane control = cluster.getNode(nodeId).getControl();
      control.setHealthSources(
          () -> CompletableFuture.completedFuture(true),
          () ->
              control.getClusterView().getLocalAssignments().stream()
                  .filter(owner -> owner.task().groupId() <= 1)
                  .map(owner -> new TaskLoad(owner.task(), owner.epoch(), 0, 0, 0, 0, 1500L << 20))
                  .toList());
    }
    cluster.awaitResult(cluster.deployJob(Map.of()));
    return cluster;
  }

  @Test
  void refusesATaskWhoseResidentStateFitsOnNoNode() {
    AdminCluster cluster = deployLargeState(2);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThatThrownBy(
            () ->
                cluster.awaitResult(
                    cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(1), Map.of())))
        .hasMessageContaining("does not fit on any node");
  }

  @Test
  void aFailureIsNotToleratedIfTheOthersCannotHoldTheResidentState() {
    AdminCluster cluster = deployLargeState(3);
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getStatus().tolerance().present()).isZero();
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.contains("could not hold"));
  }

  @Test
  void standbyFollowsAnUpgrade() {
    AdminCluster cluster = new AdminCluster(1, /* hasHotStandbys= */ true, TaskSettings.DEFAULT);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    incrementKeys(cluster);
    cluster.awaitResult(cluster.upgradeJob(Map.of("factor", "10")));
    incrementKeys(cluster);

    cluster.getProcess("a").kill();
    incrementKeys(cluster);

    assertThat(cluster.flushAndReadTotals().values()).hasSize(KEY_COUNT).containsOnly(21L);
  }

  @Test
  void standbyFollowsItsTaskAfterAnUpgradeFailedToCommit() {
    AdminCluster cluster = new AdminCluster(1, /* hasHotStandbys= */ true, TaskSettings.DEFAULT);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    assertThatThrownBy(
            () -> cluster.awaitResult(cluster.upgradeJob(Map.of("factor", "0".repeat(1 << 20)))))
        .hasMessageContaining("bytes of metadata");

    assertThat(countEntriesReadByFailover(cluster, "a")).isZero();
  }

  /** The limit holds two of the three tasks' state, so the survivors have no room for standbys. */
  @Test
  void standbysYieldTheirMemoryToRunningTasks() {
    AdminCluster cluster =
        new AdminCluster(
            1, /* hasHotStandbys= */ true, TaskSettings.DEFAULT.limitToHeap(1_200_000));
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.getProcess("a").kill();

    for (int firstKey = 0; firstKey < KEY_COUNT; firstKey += 300) {
      incrementKeys(cluster, firstKey, firstKey + 300);
      cluster.simulator.runFor(Duration.ofSeconds(1));
    }

    assertThat(cluster.flushAndReadTotals().values()).hasSize(KEY_COUNT).containsOnly(1L);
  }

  private static long countEntriesReadByFailover(String victimId, boolean hasHotStandbys) {
    AdminCluster cluster = new AdminCluster(1, hasHotStandbys, TaskSettings.DEFAULT);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    return countEntriesReadByFailover(cluster, victimId);
  }

  private static long countEntriesReadByFailover(AdminCluster cluster, String victimId) {
    return countEntriesReadAfterFault(cluster, victimId, cluster.getProcess(victimId)::kill);
  }

  private static long countEntriesReadAfterFault(
      AdminCluster cluster, String victimId, Runnable fault) {
    // The pauses outlast a planned move's standby, and its polls of an idle owner.
    for (int round = 0; round < 10; round++) {
      incrementKeys(cluster);
      cluster.simulator.runFor(Duration.ofSeconds(6));
    }
    assertThat(cluster.getJob().tasks()).extracting(TaskSummary::node).contains(victimId);

    fault.run();
    incrementKeys(cluster);

    assertThat(cluster.flushAndReadTotals().values()).hasSize(KEY_COUNT).containsOnly(11L);
    return cluster.sumMetric("gtflow_restored_entries_total");
  }

  private static void incrementKeys(AdminCluster cluster) {
    incrementKeys(cluster, 0, KEY_COUNT);
  }

  private static void incrementKeys(AdminCluster cluster, int firstKey, int endKey) {
    cluster.awaitResult(
        cluster.sendLines(
            IntStream.range(firstKey, endKey).mapToObj(key -> key + ",1").toArray(String[]::new)));
  }
}
