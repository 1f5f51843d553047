package dev.gtflow.simulation;

import dev.gtflow.protocol.net.Peer;
import dev.gtflow.simulator.SimulatedProcess;
import dev.gtflow.simulator.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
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
      Stream.of("control.raft", "control.raft", "control", "storage", "runtime", "server")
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
  private @Nullable TransitionDetector detector;
  private List<Action> actions = List.of();
  private Runnable endPartition = () -> {};
  private int meanTransitionCount;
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
    String packagePrefix = schedule.choose(PACKAGE_PREFIXES);
    detector = new TransitionDetector(simulator, packagePrefix);
    actions =
        random.nextBoolean() ? List.of(Action.values()) : List.of(Action.ISOLATE, Action.SPLIT);
    meanTransitionCount = 1 << random.nextInt(1, 5);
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
    LOG.info("{} faults follow transitions in {}", remainingCount, packagePrefix);
    simulator.runUntil(() -> remainingCount == 0, ARMED_DURATION);
    remainingCount = 0;
    detector = null;
    schedule.getWorkload().runFor(schedule.drawDuration());
  }

  private void handleEvent(Peer address, long byteCount) {
    if (detector != null
        && SimulatedProcess.findRunning().isPresent()
        && detector.isTransition(address, byteCount)
        && remainingCount > 0
        && simulator.nowNanos() >= nextTriggerNanos
        && random.nextInt(meanTransitionCount) == 0) {
      cluster.getNodes().stream()
          .filter(node -> node.getAddress().equals(address))
          .findFirst()
          .ifPresent(this::applyAction);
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
