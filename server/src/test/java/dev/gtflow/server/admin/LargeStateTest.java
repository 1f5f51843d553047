package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.runtime.spec.TaskSettings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Sums for several times as many keys as the state limit of each node holds. */
class LargeStateTest {
  private static final int KEY_COUNT = 15_000;

  private final AdminCluster cluster =
      new AdminCluster(1, TaskSettings.DEFAULT.limitToHeap(1 << 20));

  LargeStateTest() {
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
  void failedReadOfAPageLosesNoState() {
    AtomicInteger failureCount = new AtomicInteger();
    cluster.getProcess("a").getDisk().failReadsIf(path -> failureCount.incrementAndGet() <= 3);
    cluster.awaitResult(sendAmounts());
    assertThat(failureCount).hasValueGreaterThan(0);
    assertTotals();
  }

  @Test
  void aFailoverOfManyKeysIsFastAndCountsAsTolerated() {
    AdminCluster large = deploySinglePartition();
    storeKeys(large, 0, 300_000);
    assertThat(large.getStatus().tolerance().present()).isOne();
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

    assertThat(large.simulator.runUntil(flushed::isDone, Duration.ofSeconds(5))).isTrue();
    assertThat(large.flushAndReadTotals()).hasSize(300_000).containsEntry("k0", 2L);
  }

  @Test
  void repartitioningsShareTheRunsUntilTheyAreCopied() {
    AdminCluster large = deploySinglePartition();
    storeKeys(large, 0, 200_000);
    long writtenBytes = countWrittenBytes(large);
    List<String> parentFiles = listStateExtents(large);

    large.awaitResult(large.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));
    large.awaitResult(large.admin.repartitionJob(AdminCluster.JOB, Optional.of(3), Map.of()));
    assertThat(countWrittenBytes(large) - writtenBytes).isLessThan(500_000);
    large.getProcess("b").kill();
    large.simulator.runFor(Duration.ofSeconds(8));
    storeKeys(large, 0, 200_000);
    large.simulator.runFor(Duration.ofSeconds(30));

    assertThat(large.flushAndReadTotals().values()).hasSize(200_000).containsOnly(2L);
    assertThat(listStateExtents(large)).isNotEmpty().doesNotContainAnyElementsOf(parentFiles);
  }

  private static List<String> listStateExtents(AdminCluster target) {
    return target.getProcess("a").getDisk().listAllFiles().stream()
        .filter(path -> path.contains("_STATE_"))
        .toList();
  }

  private static long countWrittenBytes(AdminCluster target) {
    return target.getNode("a").getMetrics().counter("gtflow_state_written_bytes_total", "").get();
  }

  private static AdminCluster deploySinglePartition() {
    AdminCluster large = new AdminCluster(1, TaskSettings.DEFAULT.limitToHeap(16 << 20));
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
