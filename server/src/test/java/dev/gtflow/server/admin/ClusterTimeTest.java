package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.admin.DeployOptions;
import dev.gtflow.protocol.admin.UpgradeOptions;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.simulator.SimulatedDisk;
import dev.gtflow.simulator.SimulatedProcess;
import java.math.BigInteger;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Retention and the cluster time while wall clocks are wrong. */
class ClusterTimeTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c");
  private static final int RECORD_COUNT = 600;

  private final AdminCluster cluster = new AdminCluster(1);
  private final SimulatedProcess correctClock = cluster.simulator.startClient(Permission.READ);

  @BeforeEach
  void fillBlocks() {
    cluster.awaitResult(
        cluster.admin.deployJob(
            AdminCluster.JOB,
            AdminCluster.JAR,
            new DeployOptions(
                Map.of(), Optional.empty(), Map.of(), true, Map.of("sums", 120_000L))));
    sendLargeRecords();
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 365})
  void oneWrongClockAtATimeOnlyCausesAWarning(int errorDays) {
    for (String nodeId : NODE_IDS) {
      cluster.getProcess(nodeId).stepWallClock(Duration.ofDays(errorDays));
      cluster.simulator.runFor(Duration.ofSeconds(20));
      assertThat(cluster.getStatus().warnings())
          .singleElement()
          .asString()
          .startsWith(nodeId + ": its clock");
      assertTimeError(Duration.ZERO);
      cluster.getProcess(nodeId).stepWallClock(Duration.ofDays(-errorDays));
    }
    assertThat(countRecords()).isEqualTo(RECORD_COUNT);
  }

  @Test
  void stepOfAMajorityChangesTheTimeButNotTheAgeOfRecords() {
    Stream.of("a", "b").forEach(id -> cluster.getProcess(id).stepWallClock(Duration.ofDays(60)));
    cluster.simulator.runFor(Duration.ofSeconds(40));
    assertTimeError(Duration.ofDays(60));
    assertThat(countRecords()).isEqualTo(RECORD_COUNT);

    cluster.simulator.runFor(Duration.ofSeconds(120));
    assertThat(countRecords()).isLessThan(RECORD_COUNT / 2);
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 365})
  void bareMajorityRestartsWithOneWrongClock(int errorDays) {
    NODE_IDS.forEach(id -> cluster.getProcess(id).kill());
    cluster.restartNode("a", cluster.getProcess("a").getDisk(), Duration.ofDays(errorDays));
    cluster.restartNode("b");
    cluster.simulator.await(cluster.sendLines("x,1"), Duration.ofSeconds(30));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertTimeError(Duration.ZERO);
    assertThat(countRecords()).isEqualTo(RECORD_COUNT + 1);
  }

  @Test
  void retentionAfterARepartitioningDeletesTheOlderGenerationFirst() {
    cluster.awaitResult(cluster.sendLines("old,1"));
    Cursor endOfGeneration = readAll(Optional.empty()).cursor();
    cluster.awaitResult(cluster.admin.repartitionJob(AdminCluster.JOB, Optional.of(2), Map.of()));
    sendLargeRecords();
    Cursor end = readAll(Optional.empty()).cursor();
    cluster.simulator.runFor(Duration.ofSeconds(140));
    NODE_IDS.forEach(cluster::restartNode);

    assertThat(cluster.readTotals("sums")).doesNotContainKey("old").hasSizeLessThan(RECORD_COUNT);
    assertThatThrownBy(() -> readAll(Optional.of(endOfGeneration)))
        .hasMessageContaining("were deleted");
    assertThat(readAll(Optional.of(end)).records()).isEmpty();
  }

  @Test
  void retentionChangesOnFullDisks() {
    cluster.awaitResult(
        cluster.admin.upgradeJob(
            AdminCluster.JOB, new UpgradeOptions(Map.of(), Map.of(), /* isReset= */ true)));
    for (String nodeId : NODE_IDS) {
      SimulatedDisk disk = cluster.getProcess(nodeId).getDisk();
      disk.setCapacityBytes(disk.getUsedBytes() + (40 << 20));
    }
    CompletableFuture<Void> send = startLargeRecords();
    while (cluster.simulator.runUntil(send::isDone, Duration.ofSeconds(30))) {
      send.join();
      send = startLargeRecords();
    }

    UpgradeOptions shorter = new UpgradeOptions(Map.of(), Map.of("sums", 5_000L), false);
    cluster.simulator.await(
        cluster.admin.upgradeJob(AdminCluster.JOB, AdminCluster.JAR, shorter.withDataLoss()),
        Duration.ofSeconds(5));

    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.contains("disk is full"));
  }

  private AdminCluster.Page<SumJob.Sum> readAll(Optional<Cursor> cursor) {
    cluster.awaitResult(cluster.admin.flushJob(AdminCluster.JOB, AdminCluster.TIMEOUT));
    return cluster.readPage("sums", SumJob.Sum.class, cursor);
  }

  private int countRecords() {
    return readAll(Optional.empty()).records().size();
  }

  private void sendLargeRecords() {
    cluster.awaitResult(startLargeRecords());
  }

  private CompletableFuture<Void> startLargeRecords() {
    return cluster.sendLines(
        IntStream.range(0, RECORD_COUNT)
            .mapToObj(index -> new BigInteger(32_000, new Random(index)).toByteArray())
            .map(key -> HexFormat.of().formatHex(key) + ",1")
            .toArray(String[]::new));
  }

  private void assertTimeError(Duration expectedError) {
    assertThat(
            cluster.getStatus().timeMillis()
                - correctClock.getWallClockMillis()
                - expectedError.toMillis())
        .isBetween(-500L, 500L);
  }
}
