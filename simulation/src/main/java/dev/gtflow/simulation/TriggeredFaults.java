package dev.gtflow.simulation;

import dev.gtflow.control.raft.RaftStatus;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A chain of faults, each at the instant of a protocol transition, such as an election or the
 * append of a membership change. Faults at random times almost never hit those windows.
 */
final class TriggeredFaults {
  private static final Logger LOG = LoggerFactory.getLogger(TriggeredFaults.class);
  private static final Duration WARM_UP = Duration.ofMillis(1100);
  private static final Duration MIN_TRIGGER_INTERVAL = Duration.ofMillis(20);
  private static final Duration ARMED_DURATION = Duration.ofSeconds(10);
  private static final List<String> PACKAGE_PREFIXES =
      Stream.of("control.raft", "control", "storage", "runtime", "server")
          .map("dev.gtflow."::concat)
          .toList();

  private enum Action {
    KILL,
    POWER_LOSS,
    PAUSE,
    ISOLATE,
    SPLIT
  }

  private final FaultSchedule schedule;
  private final ProcessFaults processes;
  private final LinkFaults links;
  private final Simulator simulator;
  private final SimulatedCluster cluster;
  private final RandomGenerator random;
  private BiPredicate<SimulatedNode, Long> isTrigger = (node, byteCount) -> false;
  private List<Action> actions = List.of();
  private Runnable endPartition = () -> {};
  private int remainingCount;
  private long nextTriggerNanos;

  TriggeredFaults(FaultSchedule schedule, ProcessFaults processes, LinkFaults links) {
    this.schedule = schedule;
    this.processes = processes;
    this.links = links;
    simulator = schedule.getSimulator();
    cluster = schedule.getWorkload().getCluster();
    random = schedule.getRandom();
  }

  /** Runs {@code stimulus}, and applies up to four faults at the transitions that follow. */
  void disturbOperation(Runnable stimulus) {
    isTrigger = random.nextBoolean() ? createLeaderTrigger() : createStackTrigger();
    actions =
        random.nextBoolean() ? List.of(Action.values()) : List.of(Action.ISOLATE, Action.SPLIT);
    simulator.getNetwork().setFrameListener(this::handleEvent);
    boolean observesDisks = random.nextBoolean();
    for (SimulatedNode server : cluster.getServers()) {
      server
          .getDisk()
          .setWriteListener(
              observesDisks ? path -> handleEvent(server.getAddress(), 0) : path -> {});
    }
    schedule.getWorkload().runFor(WARM_UP);
    stimulus.run();
    remainingCount = random.nextInt(1, 5);
    LOG.info("{} faults follow transitions", remainingCount);
    simulator.runUntil(() -> remainingCount == 0, ARMED_DURATION);
    remainingCount = 0;
    isTrigger = (node, byteCount) -> false;
    simulator.getNetwork().setFrameListener((source, byteCount) -> {});
    schedule.getWorkload().runFor(schedule.drawDuration());
  }

  private BiPredicate<SimulatedNode, Long> createStackTrigger() {
    TransitionDetector detector =
        new TransitionDetector(simulator, schedule.choose(PACKAGE_PREFIXES));
    int meanTransitionCount = 1 << random.nextInt(1, 5);
    return (node, byteCount) ->
        detector.isTransition(node.getAddress(), byteCount)
            && random.nextInt(meanTransitionCount) == 0;
  }

  /**
   * Mostly fires at the first frame or write of a leader whose term or voters have just changed.
   */
  private BiPredicate<SimulatedNode, Long> createLeaderTrigger() {
    Map<SimulatedNode, Optional<RaftStatus>> statuses = new HashMap<>();
    return (node, byteCount) -> {
      Optional<RaftStatus> status = node.getNode().getControl().findRaftStatus();
      return !status.equals(statuses.put(node, status))
          && status.filter(RaftStatus::hasLeaderRole).isPresent()
          && random.nextInt(4) > 0;
    };
  }

  private void handleEvent(Peer address, long byteCount) {
    for (SimulatedNode node : cluster.getNodes()) {
      if (node.getAddress().equals(address)
          && SimulatedProcess.findRunning().isPresent()
          && isTrigger.test(node, byteCount)
          && remainingCount > 0
          && simulator.nowNanos() >= nextTriggerNanos) {
        applyAction(node);
      }
    }
  }

  private void applyAction(SimulatedNode node) {
    remainingCount--;
    // Mostly, the next fault is to hit the recovery from this one, not the rest of the same step.
    nextTriggerNanos =
        simulator.nowNanos() + (random.nextInt(4) == 0 ? 0 : MIN_TRIGGER_INTERVAL.toNanos());
    Action action = schedule.choose(actions);
    LOG.info("a transition of {} triggers {}", node, action);
    endPartition.run();
    switch (action) {
      case KILL -> processes.killProcess(node);
      case POWER_LOSS -> processes.cutPower(node);
      case PAUSE -> processes.pauseProcess(node);
      case ISOLATE -> endPartition = links.isolateNode(node, schedule.drawLongDuration());
      case SPLIT -> endPartition = links.splitNetwork(schedule.drawLongDuration());
    }
  }
}
