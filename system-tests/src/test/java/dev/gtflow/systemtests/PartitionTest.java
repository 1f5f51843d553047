package dev.gtflow.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.bench.fault.FaultTarget;
import dev.gtflow.bench.measure.StallWindow;
import dev.gtflow.cli.local.ClusterLayout;
import dev.gtflow.cli.local.LocalNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Network partitions between nodes, while producers and readers reach both sides. */
@SlowTest
class PartitionTest {
  @RegisterExtension final Scenario scenario = new Scenario();
  @AutoClose private NetworkProxy proxy;
  private final List<LocalNode> nodes = new ArrayList<>();
  private List<LocalNode> minority;
  private List<LocalNode> majority;

  @BeforeEach
  void startLoadWithControllerInMinority() throws Exception {
    scenario.createCluster(
        ClusterLayout.withFreePorts(5, 5), Map.of("listen.host", NetworkProxy.LISTEN_HOST));
    proxy = new NetworkProxy(scenario.cluster.getNodes());
    scenario.cluster.start();
    scenario.startSteadyLoad(false);
    List<LocalNode> controller = scenario.faults.selectNodes(FaultTarget.CONTROLLER, 1);
    nodes.addAll(scenario.cluster.getNodes());
    nodes.sort(Comparator.comparing(node -> !controller.contains(node)));
    minority = nodes.subList(0, 2);
    majority = nodes.subList(2, 5);
  }

  @Test
  void minorityAcknowledgesNothingThatItsDestructionLoses() throws Exception {
    isolateMinority();
    scenario.faults.destroyNodes(minority);
    scenario.assertExactHistory();
  }

  @Test
  void rejectsSupersededEpochsInEveryComponent() throws Exception {
    isolateMinority();
    // The minority is heard before it can learn that it was replaced.
    proxy.unblockTraffic(minority);
    scenario.assertProgress(scenario.faults.openWindow("one-way heal", ""));
    healPartition();
    for (String component : List.of("log", "channel", "controller")) {
      assertThat(scenario.sumStaleEpochRejections(component)).as(component).isPositive();
    }
    scenario.assertExactHistory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void continuesThroughOneWayPartition(boolean isMinorityHeard) throws Exception {
    proxy.blockTraffic(
        isMinorityHeard ? majority : minority, isMinorityHeard ? minority : majority);
    assertLastingProgress("one-way partition");
    healPartition();
    scenario.assertExactHistory();
  }

  @Test
  void continuesWhenTwoFollowersCannotReachEachOther() throws Exception {
    proxy.blockTraffic(nodes.subList(3, 5), nodes.subList(3, 5));
    assertLastingProgress("partial partition");
    healPartition();
    scenario.assertExactHistory();
  }

  @Test
  void acknowledgesNothingWithoutMajorityAndResumesAfterHealing() throws Exception {
    proxy.blockTraffic(nodes, nodes);
    Thread.sleep(3000);
    long acknowledgedCount = scenario.run.getAcknowledgedEventCount();
    Thread.sleep(20_000);
    assertThat(scenario.run.getAcknowledgedEventCount()).isEqualTo(acknowledgedCount);
    healPartition();
    scenario.assertExactHistory();
  }

  private void isolateMinority() throws Exception {
    proxy.blockTraffic(minority, majority);
    proxy.blockTraffic(majority, minority);
    scenario.assertProgress(scenario.faults.openWindow("partition", ""));
  }

  private void assertLastingProgress(String kind) throws Exception {
    StallWindow window = scenario.faults.openWindow(kind, "");
    Thread.sleep(Scenario.PROGRESS_LIMIT.toMillis());
    scenario.assertProgress(window);
  }

  private void healPartition() throws Exception {
    proxy.unblockTraffic(nodes);
    scenario.assertProgress(scenario.faults.openWindow("heal", ""));
    scenario.waitForFullTolerance();
  }
}
