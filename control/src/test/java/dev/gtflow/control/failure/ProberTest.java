package dev.gtflow.control.failure;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlSettings;
import dev.gtflow.control.failure.Prober.Result;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProberTest {
  private static final Peer TARGET = new Peer("target", 1);

  private final Simulator simulator = new Simulator(1);
  private final SimulatedProcess observer = startNode(new Peer("observer", 1));
  private final Prober prober = createProber(observer, 100);

  @Test
  void reusesOnlyARecentResultThatANodeHasExited() {
    startNode(TARGET).kill();
    assertThat(probeTarget(1)).isEqualTo(Result.EXITED);
    long frameCount = observer.getFrameCount();

    assertThat(probeTarget(1)).isEqualTo(Result.EXITED);
    assertThat(observer.getFrameCount()).isEqualTo(frameCount);

    simulator.runFor(ControlSettings.DEFAULT_FAILURE_TIMEOUT);
    assertThat(probeTarget(1)).isEqualTo(Result.EXITED);
    assertThat(observer.getFrameCount()).isGreaterThan(frameCount);
  }

  @Test
  void doesNotReuseAResultForARestartedNode() {
    createProber(startNode(TARGET), 2);

    assertThat(probeTarget(1)).isEqualTo(Result.EXITED);
    assertThat(probeTarget(2)).isEqualTo(Result.ALIVE);
  }

  private Result probeTarget(long startId) {
    NodeInfo node =
        new NodeInfo(
            "target", "target", NodeRole.SERVER, TARGET, 1, startId, NodeState.UP, 0, "", "");
    return simulator.await(
        prober.probeNode(node, Duration.ofSeconds(1).toNanos()), Duration.ofSeconds(2));
  }

  private SimulatedProcess startNode(Peer address) {
    return simulator.startNode(address, simulator.createDisk());
  }

  private static Prober createProber(SimulatedProcess process, long startId) {
    return new Prober(
        new ControlContext(
            process,
            new Messenger(process),
            new Metrics(),
            new Replica(process.getMainLoop(), process.getAddress().host(), startId),
            new Timeouts(ControlSettings.DEFAULT_FAILURE_TIMEOUT),
            List.of(),
            FormatLevel.CURRENT));
  }
}
