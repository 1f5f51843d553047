package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.AccessState;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.testsupport.KnownIssue;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sums for several times as many keys as the state limit of each node holds. */
class SpilledStateTest {
  private static final int KEY_COUNT = 15_000;

  /** About an uncached read from an SSD. */
  private static final long PAGE_READ_NANOS = 200_000;

  private final AdminCluster cluster =
      new AdminCluster(1, /* hasHotStandbys= */ true, TaskSettings.DEFAULT.limitToHeap(1 << 20));

  SpilledStateTest() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(sendAmounts());
    cluster.flushAndReadTotals();
  }

  @Test
  void survivesARepartitioningAMigrationAndAFailover() {
    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));
    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new UpgradeOptions(
                Map.of("stage", "total"),
                Map.of(),
                false,
                false,
                false,
                false,
                Map.of("sum", "total"),
                Map.of())));
    cluster.getProcess("a").kill();

    cluster.awaitResult(sendAmounts());
    assertTotals();
  }

  @Test
  void restoreWaitsForDiskSpaceInsteadOfFillingTheHeap() {
    setDiskCapacity(200 << 20);
    cluster.getProcess("a").kill();
    CompletableFuture<Void> sent = sendAmounts();
    cluster.simulator.runFor(Duration.ofSeconds(25));

    assertThat(cluster.getJob().tasks())
        .anyMatch(
            task ->
                task.state().equals("restoring") && task.toString().contains("free disk space"));

    setDiskCapacity(10L << 30);
    assertThat(cluster.simulator.runUntil(sent::isDone, Duration.ofMinutes(2)))
        .as("%s", cluster.getJob().tasks())
        .isTrue();
    assertTotals();
  }

  @Test
  void statusCountsTheDiskSpaceThatAFailoverNeeds() {
    assertThat(cluster.getStatus().tolerance().present()).isOne();

    List.of("a", "b", "c")
        .forEach(nodeId -> cluster.restartNode(nodeId, new NodeProfile("", 1, 1 << 10)));
    cluster.simulator.runFor(Duration.ofSeconds(30));
    assertThat(cluster.getStatus().tolerance().present()).isOne();
    setDiskCapacity(200 << 20);
    cluster.simulator.runFor(Duration.ofSeconds(5));

    assertThat(cluster.getStatus().tolerance().present()).isZero();
  }

  @Test
  void statusCountsTheRestoreTimeOfSpilledKeys() {
    AdminCluster large = deploySinglePartition();
    storeKeys(large, 0, 150_000);
    assertThat(large.getStatus().tolerance().present()).isOne();

    storeKeys(large, 150_000, 300_000);
    assertThat(large.getStatus().tolerance().present()).isZero();
    assertThat(large.getStatus().warnings())
        .anyMatch(warning -> warning.contains("could not hold or restore"));

    large.awaitResult(large.admin.changeJob(AdminCluster.JOB, ChangeJob.Action.STOP));
    assertThat(large.getStatus().tolerance().present()).isOne();
  }

  @Test
  void failedReadOfASpilledKeyLosesNoState() {
    AtomicBoolean hasFailed = new AtomicBoolean();
    for (String nodeId : List.of("a", "b", "c")) {
      cluster
          .getProcess(nodeId)
          .getDisk()
          .failReadsIf(path -> path.startsWith("spill/") && !hasFailed.getAndSet(true));
    }
    for (int index = 0; index < 100 && !hasFailed.get(); index++) {
      AccessState request =
          new AccessState(AdminCluster.JOB, "sum", "k".repeat(40) + index, Optional.empty());
      cluster.awaitResult(cluster.admin.accessState(request).handle((response, failure) -> true));
    }
    assertThat(hasFailed).isTrue();

    cluster.awaitResult(sendAmounts());
    assertTotals();
  }

  @Test
  @KnownIssue(title = "Spilled keys restore slowly", failurePattern = "committed within 30 s")
  void inputContinuesAfterAFailoverOfManySpilledKeys() {
    AdminCluster large = deploySinglePartition();
    storeKeys(large, 0, 300_000);
    for (String nodeId : List.of("a", "b", "c")) {
      large
          .getProcess(nodeId)
          .getDisk()
          .failReadsIf(
              path -> {
                large.simulator.chargeTime(path.startsWith("spill/") ? PAGE_READ_NANOS : 0);
                return false;
              });
    }

    large
        .getProcess(
            large.getJob().tasks().stream()
                .filter(task -> task.stages().contains("sum"))
                .findFirst()
                .orElseThrow()
                .node())
        .kill();
    CompletableFuture<Void> flushed =
        large
            .sendLines("k0,1")
            .thenCompose(sent -> large.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));

    assertThat(large.simulator.runUntil(flushed::isDone, Duration.ofSeconds(30)))
        .as("committed within 30 s")
        .isTrue();
    assertThat(flushed).isCompleted();
  }

  private static AdminCluster deploySinglePartition() {
    AdminCluster large =
        new AdminCluster(
            1, /* hasHotStandbys= */ false, TaskSettings.DEFAULT.limitToHeap(16 << 20));
    large.awaitResult(
        large.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(Map.of(), Optional.of(1), Map.of(), true, Map.of())));
    return large;
  }

  private static void storeKeys(AdminCluster target, int startIndex, int endIndex) {
    target.awaitResult(
        target.sendLines(
            IntStream.range(startIndex, endIndex)
                .mapToObj(index -> "k" + index + ",1")
                .toArray(String[]::new)));
    target.awaitResult(target.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    target.simulator.runFor(Duration.ofSeconds(15));
  }

  private void setDiskCapacity(long capacityBytes) {
    for (String nodeId : List.of("a", "b", "c")) {
      ((SimulatedDisk) cluster.getProcess(nodeId).getDisk()).setCapacityBytes(capacityBytes);
    }
  }

  private CompletableFuture<Void> sendAmounts() {
    return cluster.sendLines(
        IntStream.range(0, KEY_COUNT)
            .mapToObj(index -> "k".repeat(40) + index + ",1")
            .toArray(String[]::new));
  }

  private void assertTotals() {
    assertThat(cluster.flushAndReadTotals().values()).hasSize(KEY_COUNT).containsOnly(2L);
  }
}
