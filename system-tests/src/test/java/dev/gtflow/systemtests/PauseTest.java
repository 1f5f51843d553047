package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.cli.local.LocalNode;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Nodes that are paused past the failure timeout, replaced, and then continue. */
class PauseTest {
  @RegisterExtension final Scenario scenario = new Scenario();

  @Test
  void fencesReplacedOwnerAndController() throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(false);
    pauseUntilReplaced(FaultTarget.WINDOW);
    pauseUntilReplaced(FaultTarget.CONTROLLER);
    assertThat(scenario.sumStaleEpochRejections("")).isPositive();
    scenario.assertExactHistory();
  }

  @SlowTest
  @Test
  void survivesFlappingNode() throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(false);
    List<LocalNode> nodes = scenario.faults.selectNodes(FaultTarget.CONTROLLER, 1);
    Random random = new Random(1);
    for (int cycle = 0; cycle < 15; cycle++) {
      scenario.faults.pauseNodes(nodes);
      Thread.sleep(random.nextInt(500, 4000));
      scenario.faults.resumeNodes(nodes);
      Thread.sleep(random.nextInt(50, 2000));
    }
    scenario.waitForFullTolerance();
    scenario.waitForCurrentOutput();
    assertThat(scenario.run.getLatencies().copyOutputLatencies(Sink.BILLING).getMaxValue())
        .isLessThan(Scenario.PROGRESS_LIMIT.toMillis());
    scenario.assertExactHistory();
  }

  private void pauseUntilReplaced(FaultTarget target) throws Exception {
    List<LocalNode> nodes = scenario.faults.selectNodes(target, 1);
    scenario.assertProgress(scenario.faults.pauseNodes(nodes));
    scenario.waitUntil(
        "another controller",
        Scenario.PROGRESS_LIMIT,
        () ->
            scenario.job.fetchStatus().nodes().stream()
                .anyMatch(node -> node.controller() && !node.id().equals(nodes.get(0).id())));
    scenario.assertProgress(scenario.faults.resumeNodes(nodes));
    scenario.waitForFullTolerance();
  }
}
