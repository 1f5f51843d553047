package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.simulator.NetworkFaults;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class DeployFaultTest {
  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("gtflow.seedCount", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void deployAndUpgradeSurviveMessageLossAndNodeFailures(int seed) {
    AdminCluster cluster = new AdminCluster(seed);
    cluster
        .simulator
        .getNetwork()
        .setFaults(new NetworkFaults(0.02, 0.05, 0.2, Duration.ofMillis(50)));

    scheduleFailure(cluster);
    cluster.awaitResult(cluster.deployJob(Map.of()));
    cluster.awaitResult(cluster.sendLines("x,1", "y,2"));
    cluster.simulator.runFor(Duration.ofSeconds(10));
    scheduleFailure(cluster);
    cluster.awaitResult(cluster.upgradeJob(Map.of("factor", "10", "hasGrandTotal", "true")));
    cluster.awaitResult(cluster.sendLines("x,1", "y,2"));

    assertThat(cluster.flushAndReadTotals()).isEqualTo(Map.of("x", 11L, "y", 22L));
    assertThat(cluster.readTotals("grand-totals")).isEqualTo(Map.of("all", 30L));
    assertThat(cluster.getJob().systemTasks())
        .filteredOn(task -> task.stages().contains("(jar)"))
        .hasSize(1);
  }

  /** Restarts or pauses a random node while the next request is in progress. */
  private static void scheduleFailure(AdminCluster cluster) {
    RandomGenerator random = cluster.simulator.createRandom();
    String nodeId = List.of("a", "a", "b", "c").get(random.nextInt(4));
    long delayNanos = random.nextLong(TimeUnit.MILLISECONDS.toNanos(300));
    if (random.nextBoolean()) {
      cluster.simulator.schedule(delayNanos, () -> cluster.restartNode(nodeId));
    } else {
      cluster.simulator.schedule(delayNanos, cluster.getProcess(nodeId)::pause);
      cluster.simulator.schedule(
          delayNanos + random.nextLong(TimeUnit.SECONDS.toNanos(8)),
          cluster.getProcess(nodeId)::resume);
    }
  }
}
