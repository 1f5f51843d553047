package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.check.Sink;
import dev.gtflow.bench.fault.FaultSchedule;
import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Killed processes and destroyed machines. */
class CrashTest {
  private static final Duration MINORITY_LIMIT = Duration.ofSeconds(10);

  @RegisterExtension final Scenario scenario = new Scenario();

  @Test
  void survivesKillOfOwnerLedgerControllerAndAllNodes() throws Exception {
    scenario.startCluster(3);
    scenario.startSteadyLoad(true);
    for (FaultTarget target :
        List.of(FaultTarget.WINDOW, FaultTarget.LEDGER, FaultTarget.CONTROLLER)) {
      List<LocalNode> nodes = scenario.faults.selectNodes(target, 1);
      scenario.assertProgress(scenario.faults.killNodes(nodes));
      scenario.faults.startNodes(nodes);
      scenario.waitForFullTolerance();
    }
    scenario.assertProgress(scenario.faults.restartNodes(scenario.cluster.getNodes()));
    scenario.assertExactHistory();
  }

  @SlowTest
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void survivesSecondKillDuringTakeover(boolean isFusionEnabled) throws Exception {
    scenario.startCluster(5);
    scenario.startSteadyLoad(isFusionEnabled);
    for (String stage : List.of("window", "ledger", "window")) {
      LocalNode owner = findOwner(stage);
      scenario.faults.killNodes(List.of(owner));
      LocalNode successor = owner;
      while (successor.equals(owner)) {
        successor = findOwner(stage);
      }
      scenario.cluster.killNode(successor);
      scenario.assertProgress(scenario.faults.openWindow("second kill", successor.id()));
      scenario.faults.startNodes(List.of(owner, successor));
      scenario.waitForFullTolerance();
    }
    scenario.assertExactHistory();
  }

  @Test
  void survivesTwoDestroyedMachinesOfThreeWithRepairBetween() throws Exception {
    survivesTwoDestroyedMinorities(3);
  }

  @SlowTest
  @ParameterizedTest
  @ValueSource(ints = {5, 9, 25})
  void survivesTwoDestroyedMinorities(int machineCount) throws Exception {
    scenario.startCluster(machineCount);
    scenario.startSteadyLoad(true);
    int minorityCount = machineCount / 2;
    List<LocalNode> nodes = scenario.faults.selectNodes(FaultTarget.ANY, 2 * minorityCount);
    for (int start : List.of(0, minorityCount)) {
      List<LocalNode> minority = nodes.subList(start, start + minorityCount);
      scenario.waitForFullTolerance();
      scenario.assertProgress(scenario.faults.destroyNodes(minority), MINORITY_LIMIT);
      scenario.assertProgress(scenario.faults.startNodes(minority));
    }
    scenario.assertExactHistory();
  }

  @SlowTest
  @Test
  void resumesWithAnotherBareMajorityAfterMajorityLoss() throws Exception {
    scenario.startCluster(5);
    scenario.startSteadyLoad(true);
    List<LocalNode> nodes = scenario.faults.selectNodes(FaultTarget.ANY, 5);
    scenario.faults.killNodes(nodes.subList(0, 3));
    Thread.sleep(10_000);
    // Whatever the minority acknowledged alone is now lost, and would be missing from the output.
    scenario.faults.destroyNodes(nodes.subList(3, 5));
    scenario.assertProgress(scenario.faults.startNodes(nodes.subList(0, 3)));
    scenario.assertExactHistory();
  }

  @SlowTest
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void survivesRandomFaultsOfServersAndWorkersOverTls(boolean isFusionEnabled) throws Exception {
    scenario.startCluster(ClusterLayout.withFreePorts(8, 5), Map.of("tls", "true"));
    scenario.startSteadyLoad(isFusionEnabled);
    FaultSchedule schedule = new FaultSchedule();
    schedule.kinds = List.of(FaultSchedule.Kind.RANDOM);
    schedule.nodeCount = 2;
    schedule.durationSeconds = 5;
    schedule.intervalSeconds = 5;
    schedule.injectFaults(
        scenario.faults, new Random(1), scenario.run.getClock(), Duration.ofSeconds(90).toNanos());
    scenario.assertProgress(scenario.faults.openWindow("the last fault", ""));
    assertThat(scenario.run.getLatencies().copyOutputLatencies(Sink.BILLING).getMaxValue())
        .isLessThan(Scenario.PROGRESS_LIMIT.toMillis());
    scenario.assertExactHistory();
  }

  private LocalNode findOwner(String stage) {
    return scenario.cluster.getNode(
        scenario.job.listTasks(scenario.job.fetchStatus(), stage).get(0).node());
  }
}
