package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.admin.ClusterStatus;
import dev.gtflow.protocol.admin.TaskSummary;
import dev.gtflow.protocol.cluster.NodeProfile;
import dev.gtflow.simulator.SimulatedDisk;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FaultToleranceTest {
  private final AdminCluster cluster = new AdminCluster(1);

  FaultToleranceTest() {
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(cluster.sendLines("x,1"));
  }

  @Test
  void repairOntoTwoOfThreeServersDoesNotRestoreTheTolerance() {
    cluster.getProcess("c").kill();
    cluster.simulator.runFor(Duration.ofSeconds(40));

    assertTolerance(0);
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.startsWith("fault tolerance is 0 instead of 1"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 40})
  void lastServerReportsTheOthersAsDown(int delaySeconds) {
    cluster.getProcess("b").kill();
    cluster.getProcess("c").pause();
    cluster.simulator.runFor(Duration.ofSeconds(delaySeconds));

    ClusterStatus status = cluster.getStatus();
    assertThat(status.nodes())
        .extracting(ClusterStatus.NodeSummary::state)
        .containsExactly("up", "down", "down");
    assertThat(status.tolerance().present()).isZero();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "disk is full",
        "disk does not respond",
        "data directory is not usable",
        "data directory was deleted"
      })
  void unusableDataDirectoryCountsAsAFailure(String fault) throws IOException {
    assertTolerance(1);
    SimulatedDisk disk = cluster.getProcess("c").getDisk();
    switch (fault) {
      case "disk is full" -> disk.setCapacityBytes(disk.getUsedBytes());
      case "disk does not respond" -> disk.setMaxSyncLatency(Duration.ofHours(1));
      case "data directory is not usable" -> disk.failOpenIf(path -> true);
      default -> {
        for (String path : disk.listAllFiles()) {
          disk.delete(path);
        }
      }
    }
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertTolerance(0);
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.startsWith("c: " + fault));
  }

  @Test
  void unwritableRaftStoreCountsAsAFailure() {
    SimulatedDisk disk = cluster.getProcess("c").getDisk();
    disk.failWritesIf(path -> path.startsWith("controller/"));
    cluster.awaitResult(cluster.upgradeJob(Map.of()));
    cluster.simulator.runFor(Duration.ofSeconds(10));

    assertTolerance(0);
    assertThat(cluster.getStatus().warnings())
        .anyMatch(warning -> warning.startsWith("c: cannot write the Raft store"));

    disk.failWritesIf(path -> false);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertTolerance(1);
  }

  @Test
  void journalThatCannotBeReadCountsAsAFailureForAsLongAsThatLasts() {
    SimulatedDisk disk = cluster.getProcess("c").getDisk();
    disk.failReadsIf(path -> path.startsWith("journal/"));
    for (int step = 0; step < 4; step++) {
      cluster.simulator.runFor(Duration.ofSeconds(10));
      assertTolerance(0);
      assertThat(cluster.getStatus().warnings())
          .anyMatch(warning -> warning.startsWith("c: cannot read the files in journal/"));
    }
    disk.failReadsIf(path -> false);
    cluster.simulator.runFor(Duration.ofSeconds(10));
    assertTolerance(1);
  }

  @Test
  void serverStartsWithAnUnreadableWitnessFile() {
    cluster.getProcess("c").getDisk().markSectorUnreadable("journal/positions", 0);

    cluster.restartNode("c", new NodeProfile("", 1, Long.MAX_VALUE));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertTolerance(1);
  }

  @Test
  void lowerSettingOfOneServerDoesNotWeakenItsStripes() {
    cluster.restartNode("c", new NodeProfile("", 0, Long.MAX_VALUE));
    cluster.simulator.runFor(Duration.ofSeconds(20));

    assertThat(cluster.getJob().tasks()).extracting(TaskSummary::node).contains("c");
    assertTolerance(1);
    assertThat(cluster.getStatus().warnings())
        .singleElement()
        .asString()
        .startsWith("c: max.fault.tolerance is 0");
  }

  @Test
  void serverWithSlowSyncsLowersItsOwnGauge() {
    cluster.getProcess("a").getDisk().setMaxSyncLatency(Duration.ofMillis(3000));
    int impairedCount = 0;
    for (int step = 0; step < 60; step++) {
      cluster.awaitResult(cluster.sendLines("x,1"));
      cluster.simulator.runFor(Duration.ofMillis(500));
      if (cluster.getNode("a").getStorage().hasImpairedWrites()) {
        impairedCount++;
        assertGauge(0);
      }
    }
    assertThat(impairedCount).isPositive();
  }

  private void assertTolerance(int expected) {
    assertThat(cluster.getStatus().tolerance().present()).isEqualTo(expected);
    assertGauge(expected);
  }

  private void assertGauge(int expected) {
    assertThat(cluster.getNode("a").getMetrics().collectSamples())
        .filteredOn(sample -> sample.name().equals("gtflow_fault_tolerance"))
        .extracting(sample -> (int) sample.value())
        .containsExactly(expected);
  }
}
