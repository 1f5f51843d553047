package dev.gtflow.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.task.TaskSettings;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/**
 * Whole nodes on a network with costly frames and slow connection set-up. {@code
 * -DmachineCount=1000} runs the full size, which takes minutes and several GiB.
 */
class LargeClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  private final Simulator simulator = new Simulator(Long.getLong("firstSeed", 1));
  private long phaseStartNanos = simulator.nowNanos();

  @Test
  void survivesLossOfControllerAnd45PercentWithoutFalseFailovers() {
    int machineCount = Integer.getInteger("machineCount", 100);
    simulator.getNetwork().setFrameCost(Duration.ofNanos(225_000), Duration.ofNanos(150_000));
    simulator
        .getNetwork()
        .setConnectCost(Duration.ofMillis(3), Duration.ofMillis(3L * machineCount));
    Workload workload =
        new Workload(
            simulator,
            new ClusterShape(
                machineCount,
                0,
                machineCount / 3,
                true,
                ControlSettings.DEFAULT_FAILURE_TIMEOUT,
                StorageSettings.DEFAULT.withJournalFileBytes(128 << 10),
                TaskSettings.DEFAULT,
                SourceSettings.DEFAULT,
                SinkSettings.DEFAULT));
    SimulatedCluster cluster = workload.getCluster();
    reportPhase("start", cluster);
    workload.awaitCommand();
    reportPhase("deploy", cluster);
    workload.runFor(Duration.ofSeconds(5));
    workload.finishInput(TIMEOUT);
    reportPhase("load", cluster);
    assertThat(getController(cluster).getRecentFailovers()).isEmpty();

    Set<SimulatedNode> victims = new LinkedHashSet<>(cluster.findController().stream().toList());
    RandomGenerator random = simulator.createRandom();
    while (victims.size() < machineCount * 45 / 100) {
      victims.add(cluster.getServers().get(random.nextInt(machineCount)));
    }
    workload.resumeInput();
    new FaultInjector(simulator, workload).destroyMachines(List.copyOf(victims));
    workload.finishInput(TIMEOUT);
    reportPhase("recovery", cluster);
    assertThat(getController(cluster).getClusterView().getNodes())
        .filteredOn(NodeInfo::isRunning)
        .hasSize(machineCount - victims.size());
  }

  private static ControlPlane getController(SimulatedCluster cluster) {
    return cluster.findController().orElseThrow().getNode().getControl();
  }

  private void reportPhase(String name, SimulatedCluster cluster) {
    ControlPlane controller = getController(cluster);
    ClusterView view = controller.getClusterView();
    System.out.printf(
        "%s: %d ms; so far %d frames, %d epochs of %d tasks, %d chain publications%n",
        name,
        NANOSECONDS.toMillis(simulator.nowNanos() - phaseStartNanos),
        simulator.getNetwork().getFrameCount(),
        view.getJobs().stream().mapToLong(view::sumEpochs).sum(),
        view.getJobs().stream().mapToInt(job -> job.listTasks().size()).sum(),
        controller.getLogCatalog().getSegmentLists().values().stream()
            .mapToLong(SegmentList::version)
            .sum());
    phaseStartNanos = simulator.nowNanos();
  }
}
