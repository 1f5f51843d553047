package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class FeatureLevelTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedCluster cluster =
      new SimulatedCluster(simulator, ClusterShape.createSmallest(3));

  @Test
  void startsANewClusterAtTheCurrentLevel() {
    assertFeatureLevel(FormatLevel.CURRENT);
  }

  @Test
  void keepsTheLevelOfAnUpgradedClusterUntilFinalize() {
    restartServers(FormatLevel.V2);
    assertFeatureLevel(FormatLevel.V2);
    restartServers(FormatLevel.CURRENT);
    assertFeatureLevel(FormatLevel.V2);

    simulator.await(cluster.startAdminClient().finalizeUpgrade(), TIMEOUT);

    assertFeatureLevel(FormatLevel.CURRENT);
    restartServers(FormatLevel.CURRENT);
    assertFeatureLevel(FormatLevel.CURRENT);
  }

  private void restartServers(int formatLevel) {
    for (SimulatedNode server : cluster.getServers()) {
      server.setFormatLevel(formatLevel);
      server.restartProcess();
    }
  }

  private void assertFeatureLevel(int expectedLevel) {
    simulator.runFor(TIMEOUT);
    assertThat(cluster.getServers())
        .allMatch(SimulatedNode::isConnected)
        .extracting(server -> server.getView().getFeatureLevel())
        .containsOnly(expectedLevel);
  }
}
