package dev.gtflow.simulation;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.control.ControlSettings;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.runtime.sink.SinkSettings;
import dev.gtflow.runtime.source.SourceSettings;
import dev.gtflow.runtime.spec.TaskSettings;
import dev.gtflow.simulator.Simulator;
import dev.gtflow.storage.StorageSettings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Whole nodes on a network with costly frames and slow connection set-up. {@code
 * -DmachineCount=1000} runs the full size, which takes minutes and several GiB.
 */
@Execution(ExecutionMode.CONCURRENT)
class LargeClusterTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(Long.getLong("timeoutSeconds", 30));

  private static final int MACHINE_COUNT = Integer.getInteger("machineCount", 100);
  private static final int FAULTY_MACHINE_COUNT = MACHINE_COUNT * 6 / 100;

  /** 3 ms without TLS. {@code -DconnectMillis=20} models a handshake in a JVM that has made few. */
  private static final Duration CONNECT_COST = Duration.ofMillis(Long.getLong("connectMillis", 3));

  private final Simulator simulator = new Simulator(Long.getLong("firstSeed", 1));
  private long phaseStartNanos = simulator.nowNanos();
  private final Workload workload = createWorkload();
  private final SimulatedCluster cluster = workload.getCluster();

  @BeforeEach
  void runWithoutFaults() {
    reportPhase("start");
    workload.awaitCommand();
    reportPhase("deploy");
    workload.runFor(Duration.ofSeconds(5));
    workload.finishInput(TIMEOUT);
    reportPhase("load");
    assertThat(getController().getRecentFailovers()).isEmpty();
  }

  @Test
  void survivesLossOfControllerAnd45PercentWithoutFalseFailovers() {
    List<SimulatedNode> victims = drawVictims(45, simulator.createRandom());

    runPhase("recovery", () -> new FaultInjector(simulator, workload).destroyMachines(victims));

    assertThat(getController().getClusterView().getNodes())
        .filteredOn(NodeInfo::isRunning)
        .hasSize(MACHINE_COUNT - victims.size());
  }

  /** The relays are overloaded first, and so would their successors be. */
  @Test
  void overloadMovesNoTask() {
    workload.runFor(Duration.ofSeconds(10));
    ClusterView view = getController().getClusterView();
    long epochSum = view.getJobs().stream().mapToLong(view::sumEpochs).sum();

    simulator.getNetwork().setPacketCost(Duration.ofMillis(3), Duration.ZERO);
    workload.resumeInput();
    workload.runFor(Duration.ofSeconds(20));
    simulator.getNetwork().setPacketCost(Duration.ZERO, Duration.ZERO);
    runPhase("after the overload", () -> {});

    assertThat(view.getJobs().stream().mapToLong(view::sumEpochs).sum()).isEqualTo(epochSum);
  }

  /** The links stay broken, so every kill offers the faulty machines as the emptiest targets. */
  @Test
  void resumesWithin30SecondsWhileMachinesHaveBrokenLinks() {
    RandomGenerator random = simulator.createRandom();

    runPhase("broken links", () -> breakLinks(random));
    runPhase("controller killed", () -> killProcesses(drawVictims(0, random)));
    runPhase("10% killed", () -> killProcesses(drawVictims(10, random)));
    runPhase("restart", () -> cluster.getNodes().forEach(SimulatedNode::ensureRunning));
    workload.awaitOperation("the restart", cluster.waitUntilServersConnected());
    runPhase("rebalancing", () -> {});
    runPhase("45% killed", () -> killProcesses(drawVictims(45, random)));
  }

  /** A paused process, like a machine without power, leaves its connections open. */
  @Test
  void resumesAfterSilentFailuresThatFollowKills() {
    RandomGenerator random = simulator.createRandom();
    List<SimulatedNode> pausedNodes = drawVictims(9, random);
    runPhase("9% silent", () -> pausedNodes.forEach(node -> node.getProcess().pause()));
    runPhase("resumed", () -> pausedNodes.forEach(node -> node.getProcess().resume()));
    workload.awaitOperation("the return", cluster.waitUntilServersConnected());
    runPhase("9% killed", () -> killProcesses(drawVictims(9, random)));
    runPhase(
        "36% silent", () -> drawVictims(36, random).forEach(node -> node.getProcess().pause()));

    var status = workload.getAdmin().getStatus();
    workload.awaitOperation("status", status);
    reportPhase("status");
    assertThat(status.join().nodes())
        .filteredOn(node -> node.state().equals("up"))
        .hasSize(MACHINE_COUNT - MACHINE_COUNT * 9 / 100 - MACHINE_COUNT * 36 / 100);
  }

  private Workload createWorkload() {
    simulator.getNetwork().setFrameCost(Duration.ofNanos(225_000), Duration.ofNanos(150_000));
    simulator.getNetwork().setConnectCost(CONNECT_COST, Duration.ofMillis(3L * MACHINE_COUNT));
    return new Workload(
        simulator,
        new ClusterShape(
            MACHINE_COUNT,
            0,
            MACHINE_COUNT / Integer.getInteger("machinesPerPartition", 3),
            true,
            ControlSettings.DEFAULT_FAILURE_TIMEOUT,
            StorageSettings.DEFAULT.withJournalFileBytes(128 << 10),
            TaskSettings.DEFAULT,
            SourceSettings.DEFAULT,
            SinkSettings.DEFAULT));
  }

  /** Injects a fault, and requires new output of every key within {@link #TIMEOUT}. */
  private void runPhase(String name, Runnable fault) {
    workload.resumeInput();
    fault.run();
    workload.finishInput(TIMEOUT);
    reportPhase(name);
  }

  /** Each faulty machine loses a third of the servers, one client, or both. */
  private void breakLinks(RandomGenerator random) {
    List<Peer> followers =
        new ArrayList<>(cluster.getServers().stream().map(SimulatedNode::getAddress).toList());
    followers.remove(cluster.findController().orElseThrow().getAddress());
    List<Peer> clients = workload.listClientAddresses();
    for (int index = 0; index < FAULTY_MACHINE_COUNT; index++) {
      List<Peer> faulty = List.of(followers.remove(random.nextInt(followers.size())));
      if (index % 3 != 0) {
        simulator
            .getNetwork()
            .partition(faulty, followers.stream().filter(peer -> random.nextInt(3) == 0).toList());
      }
      if (index % 3 != 1) {
        simulator
            .getNetwork()
            .partition(faulty, List.of(clients.get(random.nextInt(clients.size()))));
      }
    }
  }

  /** Returns the controller, and random servers up to {@code percent} of all. */
  private List<SimulatedNode> drawVictims(int percent, RandomGenerator random) {
    Set<SimulatedNode> victims = new LinkedHashSet<>(List.of(waitForController()));
    while (victims.size() < MACHINE_COUNT * percent / 100) {
      SimulatedNode server = cluster.getServers().get(random.nextInt(MACHINE_COUNT));
      if (server.getProcess().isAlive()) {
        victims.add(server);
      }
    }
    return List.copyOf(victims);
  }

  private static void killProcesses(List<SimulatedNode> victims) {
    victims.forEach(victim -> victim.getProcess().kill());
  }

  private SimulatedNode waitForController() {
    workload.waitUntil("the election", () -> cluster.findController().isPresent(), TIMEOUT);
    return cluster.findController().orElseThrow();
  }

  private ControlPlane getController() {
    return waitForController().getNode().getControl();
  }

  private void reportPhase(String name) {
    ControlPlane controller = getController();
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
