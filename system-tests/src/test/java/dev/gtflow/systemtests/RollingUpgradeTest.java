package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.bench.measure.NodeMetrics;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.LocalNode;
import dev.gtflow.protocol.wire.FormatLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** The load's producers and readers stay on the old release throughout. */
@SlowTest
class RollingUpgradeTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  @TempDir private Path directory;
  private InstalledProduct nextRelease;

  @Test
  void upgradesRollsBackAndFinalizesUnderLoad() throws Exception {
    nextRelease = new InstalledProduct(directory);
    NextRelease.patchJars(nextRelease);
    scenario.startCluster(3);
    scenario.startSteadyLoad(/* isFusionEnabled= */ true);
    List<LocalNode> nodes = scenario.cluster.getNodes();

    for (LocalNode node : nodes) {
      restartNode(node, /* isNextRelease= */ true);
    }
    restartNode(nodes.get(0), /* isNextRelease= */ false);
    assertThatThrownBy(() -> scenario.job.getAdmin().finalizeUpgrade().join())
        .hasMessageContaining("[" + nodes.get(0).id() + "]");
    restartNode(nodes.get(0), /* isNextRelease= */ true);
    assertThat(fetchFeatureLevel(nodes.get(2))).isEqualTo(FormatLevel.CURRENT);

    scenario.job.getAdmin().finalizeUpgrade().join();
    restartNode(nodes.get(1), /* isNextRelease= */ true);
    for (LocalNode node : nodes) {
      assertThat(fetchFeatureLevel(node)).isEqualTo(FormatLevel.CURRENT + 1);
    }
    scenario.assertProgress(scenario.faults.killNodes(List.of(nodes.get(2))));
    assertThatThrownBy(scenario.cluster::start).hasMessageContaining("exited");
    assertThat(Files.readString(nodes.get(2).logFile())).contains("but this release reads");
    startNextRelease();
    scenario.waitForFullTolerance();
    scenario.assertExactHistory();
  }

  private void restartNode(LocalNode node, boolean isNextRelease) throws Exception {
    StallWindow window = scenario.faults.terminateNodes(List.of(node));
    if (isNextRelease) {
      startNextRelease();
    } else {
      scenario.cluster.start();
    }
    scenario.waitForFullTolerance();
    scenario.assertProgress(window);
  }

  private void startNextRelease() throws Exception {
    nextRelease.runCommand(
        "cluster start --data-dir " + scenario.cluster.getClientConfigFile().getParent());
  }

  private long fetchFeatureLevel(LocalNode node) throws IOException {
    return (long)
        NodeMetrics.fetchMetrics(
                "http://127.0.0.1:" + node.httpPort(), scenario.job.getConfig().token())
            .sumSamples("gtflow_feature_level");
  }
}
