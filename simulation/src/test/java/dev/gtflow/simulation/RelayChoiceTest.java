package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.overlay.RelayFinder;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RelayChoiceTest {
  private final Workload workload =
      new Workload(
          new Simulator(1),
          new ClusterShape(
              64,
              0,
              8,
              true,
              ControlSettings.DEFAULT_FAILURE_TIMEOUT,
              StorageSettings.DEFAULT.withJournalFileBytes(128 << 10),
              TaskSettings.DEFAULT,
              SourceSettings.DEFAULT,
              SinkSettings.DEFAULT));

  @Test
  void relaysRunNoTaskAndAreReplacedWhileTheyAreContended() {
    workload.awaitCommand();
    List<SimulatedNode> nodes = workload.getCluster().getNodes();
    ClusterView view = getView(nodes.get(0));
    Set<String> relayIds = RelayFinder.findRelayIds(view, node -> true);
    List<SimulatedNode> relays =
        nodes.stream().filter(node -> relayIds.contains(getView(node).getLocalNodeId())).toList();
    assertThat(relays).hasSize(16).allMatch(node -> getView(node).getLocalAssignments().isEmpty());
    SimulatedProcess relay = relays.get(0).getProcess();
    String relayId = getView(relays.get(0)).getLocalNodeId();

    relay.setStealPercent(20);
    workload.runFor(Duration.ofSeconds(5));
    assertThat(RelayFinder.findRelayIds(view, node -> true)).hasSize(16).doesNotContain(relayId);
    workload.finishInput(Duration.ofSeconds(30));
    relay.setStealPercent(10);
    workload.runFor(Duration.ofSeconds(20));
    assertThat(view.getContendedNodeIds()).containsExactly(relayId);
    relay.setStealPercent(5);
    workload.runFor(Duration.ofSeconds(5));

    assertThat(RelayFinder.findRelayIds(view, node -> true)).isEqualTo(relayIds);
  }

  private static ClusterView getView(SimulatedNode node) {
    return node.getNode().getControl().getClusterView();
  }
}
