package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.failure.LoadReporter;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns all evidence about running nodes into one {@link Condition} for each. A {@link Symptom}
 * that lasts is confirmed, and each incident raises the node's penalty, which runs down with the
 * clock. See docs/internals/controller.md.
 */
final class HealthModel {
  private static final Logger LOG = LoggerFactory.getLogger(HealthModel.class);

  private static final class Observation {
    long firstNanos;
    long lastNanos;
    boolean isConfirmed;

    Observation(long firstNanos) {
      this.firstNanos = firstNanos;
      lastNanos = firstNanos;
    }
  }

  private static final class NodeHealth {
    final Map<Symptom, Observation> symptoms = new EnumMap<>(Symptom.class);
    long startId;
    NodeState state = NodeState.DOWN;
    long downNanos = Network.NEVER;

    long settledNanos;
    long takeoverEndNanos = Network.NEVER;
    long warmUpEndNanos = Network.NEVER;
    long penaltyEndNanos = Network.NEVER;
    boolean wasFalselyDeclaredDown;
  }

  private final EventLoop loop;
  private final Replica replica;
  private final Timeouts timeouts;
  private final LoadTable loads;
  private final OverloadTracker overload;
  private final Predicate<NodeInfo> isSilent;
  private final Map<String, NodeHealth> nodes = new HashMap<>();

  /** When the token bucket, which limits confirmations, is full again. */
  private long bucketFullNanos;

  private Set<TaskAssignment> knownAssignments = Set.of();
  private Set<Symptom> commonSymptoms = Set.of();
  private boolean isQuarantineCommon;
  private boolean isFalseFailoverCommon;

  HealthModel(
      ControlContext context,
      LoadTable loads,
      OverloadTracker overload,
      Predicate<NodeInfo> isSilent) {
    this.overload = overload;
    this.isSilent = isSilent;
    this.loads = loads;
    loop = context.getLoop();
    replica = context.replica();
    timeouts = context.timeouts();
  }

  /** Records that {@code symptom} was present from {@code firstNanos} to {@code lastNanos}. */
  void recordSymptom(String nodeId, Symptom symptom, long firstNanos, long lastNanos) {
    Observation observation =
        getHealth(nodeId).symptoms.computeIfAbsent(symptom, key -> new Observation(firstNanos));
    observation.lastNanos = Math.max(observation.lastNanos, lastNanos);
  }

  /** Records that {@code symptom} is present now, and returns whether that confirms it. */
  boolean reportSymptom(String nodeId, Symptom symptom) {
    recordSymptom(nodeId, symptom, loop.nowNanos(), loop.nowNanos());
    return tryConfirm(nodeId, symptom, 0);
  }

  /** Confirms a recorded symptom that has lasted {@code extraDelayNanos} longer than it must. */
  boolean tryConfirm(String nodeId, Symptom symptom, long extraDelayNanos) {
    Observation observation = requireNonNull(getHealth(nodeId).symptoms.get(symptom));
    long delayNanos =
        getConfirmationNanos(symptom) + extraDelayNanos + overload.getExtensionNanos();
    if (observation.isConfirmed
        || observation.lastNanos - observation.firstNanos < delayNanos
        || isCausedByTaskStart(getHealth(nodeId), symptom)
        || isCommon(
            symptom,
            replica.getMetadata(),
            Math.max(Tuning.SETTLE_NANOS, timeouts.getFailureNanos()))
        || (symptom != Symptom.FAULT && areMostNodesStarved())
        || !tryTakeToken()) {
      return false;
    }
    LOG.warn("moving tasks off node {}: {}", nodeId, symptom.description);
    observation.isConfirmed = true;
    if (symptom == Symptom.UNREACHABLE_FROM_CLIENT) {
      // Those reports end when the tasks have left, not when the link works again.
      setQuarantine(getHealth(nodeId), Tuning.MAX_QUARANTINE_NANOS);
    }
    return true;
  }

  /**
   * Records a report without {@code symptom}. One that is present a third of the time still
   * accumulates.
   */
  void weakenSymptom(String nodeId, Symptom symptom) {
    Observation observation = getHealth(nodeId).symptoms.get(symptom);
    if (observation != null) {
      observation.firstNanos += (loop.nowNanos() - observation.lastNanos) * 3 / 2;
      observation.lastNanos = loop.nowNanos();
      if (observation.isConfirmed || observation.firstNanos > observation.lastNanos) {
        clearSymptom(nodeId, symptom);
      }
    }
  }

  /**
   * Returns whether the node is down or has just returned, so that reports may predate its return.
   */
  boolean isSettling(NodeInfo node) {
    return !node.isRunning() || loop.nowNanos() < getHealth(node.id()).settledNanos;
  }

  /** Forgets {@code symptom} without a penalty. */
  void clearSymptom(String nodeId, Symptom symptom) {
    getHealth(nodeId).symptoms.remove(symptom);
  }

  /** Returns for how long {@code symptom} must last at least to be confirmed. */
  long getConfirmationNanos(Symptom symptom) {
    return toNanos(symptom.confirmationTimeouts)
        + (symptom.isCausedByConnecting() ? timeouts.getConnectNanos(nodes.size()) : 0);
  }

  long getExpiryNanos() {
    return Math.max(Tuning.REPORT_LIFETIME_NANOS, timeouts.getFailureNanos());
  }

  boolean isConfirmed(String nodeId, Symptom symptom) {
    Observation observation = getHealth(nodeId).symptoms.get(symptom);
    return observation != null && observation.isConfirmed;
  }

  boolean hasSymptom(String nodeId, Symptom symptom) {
    return getHealth(nodeId).symptoms.containsKey(symptom);
  }

  /** Records an incident, and quarantines the node for {@code factor} times its present penalty. */
  void addPenalty(String nodeId, double factor) {
    addPenalty(getHealth(nodeId), factor);
    getHealth(nodeId).settledNanos = loop.nowNanos() + Tuning.SETTLE_NANOS;
  }

  private void addPenalty(NodeHealth health, double factor) {
    setQuarantine(health, (long) (factor * (double) getPenaltyNanos(health)));
  }

  /** Adapts to the nodes that have failed or returned, and to the passing of time. */
  void updateNodes() {
    nodes.keySet().removeIf(nodeId -> replica.findNode(nodeId).isEmpty());
    for (NodeInfo node : replica.getNodes()) {
      NodeHealth health = getHealth(node.id());
      health.wasFalselyDeclaredDown &= getPenaltyNanos(health) > 0;
      updateRun(node, health);
      if (node.isRunning()
          && node.hasFault()
          && (!node.fault().equals(NodeInfo.STARTING) || !isSettling(node))) {
        reportSymptom(node.id(), Symptom.FAULT);
      }
      expireSymptoms(health);
    }
    updateTakeovers();

    isQuarantineCommon = isPenaltyCommon(this::isQuarantined);
    isFalseFailoverCommon = isPenaltyCommon(health -> health.wasFalselyDeclaredDown);
  }

  /** Finds the symptoms that say nothing about a node, given the failures in {@code draft}. */
  void updateCommonSymptoms(Metadata draft) {
    commonSymptoms =
        Stream.of(Symptom.values())
            .filter(symptom -> isCommon(symptom, draft, getExpiryNanos()))
            .collect(Collectors.toSet());
  }

  Condition getCondition(NodeInfo node, boolean isSlow) {
    NodeHealth health = getHealth(node.id());
    // A run that is only now being registered has none of its predecessor's symptoms.
    boolean isKnownRun = health.startId == node.startId() && health.state != NodeState.DOWN;
    List<Symptom> symptoms =
        health.symptoms.keySet().stream().filter(Symptom::affectsAllJobs).toList();
    List<Symptom> ownSymptoms =
        symptoms.stream().filter(symptom -> !commonSymptoms.contains(symptom)).toList();
    if (node.state() == NodeState.DRAINING) {
      return Condition.DRAINING;
    } else if (isSlow
        || (isKnownRun && symptoms.stream().anyMatch(each -> isConfirmed(node.id(), each)))) {
      return Condition.UNFIT;
    } else if (isKnownRun && isSilent.test(node)) {
      return Condition.SUSPECTED;
    } else if (isKnownRun && !ownSymptoms.isEmpty()) {
      return ownSymptoms.equals(List.of(Symptom.SLOW)) && !isQuarantined(health)
          ? Condition.DELAYED
          : Condition.SUSPECTED;
    } else if ((isQuarantined(health) && !isQuarantineCommon)
        || (isKnownRun && loads.hasRecurringPauses(node.id()))) {
      return Condition.QUARANTINED;
    }
    return isKnownRun && symptoms.isEmpty() && !isSettling(node)
        ? Condition.HEALTHY
        : Condition.SETTLING;
  }

  /** Returns the node's failure timeout, which a false failover and an overload prolong. */
  long getFailureNanos(String nodeId) {
    NodeHealth health = getHealth(nodeId);

    return Math.max(
        toNanos(isFalseFailoverCommon || health.wasFalselyDeclaredDown ? 2 : 1),
        overload.getFailureNanos());
  }

  private void updateRun(NodeInfo node, NodeHealth health) {
    long now = loop.nowNanos();
    boolean isSameRun = health.startId == node.startId();
    if (health.state != NodeState.DOWN && !(node.isRunning() && isSameRun)) {
      health.downNanos = now;
      // A restart after a drain is planned.
      addPenalty(health, health.state == NodeState.DRAINING ? 0 : Tuning.FAILURE_FACTOR);
    } else if (health.state == NodeState.DOWN && node.isRunning()) {
      health.settledNanos = now + Tuning.SETTLE_NANOS;
      health.wasFalselyDeclaredDown |=
          isSameRun && now - health.downNanos < getFailureNanos(node.id());
    }
    if (!isSameRun || !node.isRunning()) {
      health.symptoms.clear();
    }

    health.startId = node.startId();
    health.state = node.state();
  }

  /**
   * Another move would start a takeover again. Each owner therefore gets more time than a
   * predecessor that never ran the task, so that a takeover of any duration ends.
   */
  private void updateTakeovers() {
    Set<TaskAssignment> assignments =
        new HashSet<>(replica.getMetadata().getJobTable().getAssignments());
    for (TaskAssignment owner : assignments) {
      if (!knownAssignments.contains(owner)) {
        long attemptCount =
            loads
                .findLoad(owner.task())
                .map(load -> owner.epoch() - load.epoch())
                .orElse(Math.min(1, owner.epoch() - 1));
        long durationNanos =
            Tuning.RECOVERY_NANOS
                * Math.min(attemptCount, Tuning.BASE_PENALTY_NANOS / Tuning.RECOVERY_NANOS);
        NodeHealth health = getHealth(owner.nodeId());
        health.warmUpEndNanos = loop.nowNanos() + Tuning.RECOVERY_NANOS;
        health.takeoverEndNanos =
            Math.max(health.takeoverEndNanos, loop.nowNanos() + durationNanos);
      }
    }
    knownAssignments = assignments;
  }

  /** Any new task loads and compiles code. One that has moved also restores and replays. */
  private boolean isCausedByTaskStart(NodeHealth health, Symptom symptom) {
    return switch (symptom) {
      case SLOW -> loop.nowNanos() < Math.max(health.warmUpEndNanos, health.takeoverEndNanos);
      case COMMIT_STALL -> loop.nowNanos() < health.takeoverEndNanos;
      default -> false;
    };
  }

  private void expireSymptoms(NodeHealth health) {
    for (Symptom symptom : List.copyOf(health.symptoms.keySet())) {
      Observation observation = requireNonNull(health.symptoms.get(symptom));
      if (loop.nowNanos() - observation.lastNanos > getExpiryNanos()) {
        health.symptoms.remove(symptom);
        if (observation.isConfirmed && !isQuarantined(health) && symptom.affectsAllJobs()) {
          addPenalty(health, Tuning.SYMPTOM_FACTOR);
        }
      }
    }
  }

  private void setQuarantine(NodeHealth health, long quarantineNanos) {
    health.penaltyEndNanos =
        loop.nowNanos()
            + Tuning.BASE_PENALTY_NANOS
            + Math.min(Tuning.MAX_QUARANTINE_NANOS, quarantineNanos);
  }

  private long getPenaltyNanos(NodeHealth health) {
    return Math.max(0, health.penaltyEndNanos - loop.nowNanos());
  }

  private boolean isQuarantined(NodeHealth health) {
    return getPenaltyNanos(health) > Tuning.BASE_PENALTY_NANOS;
  }

  private boolean isPenaltyCommon(Predicate<NodeHealth> isPenalized) {
    return nodes.values().stream().filter(isPenalized).count()
        > Math.max(1, nodes.size() / Tuning.NODES_PER_PENALIZED_NODE);
  }

  /** Returns whether most responsive task owners, on most of their machines, have the symptom. */
  private boolean isCommon(Symptom symptom, Metadata metadata, long maxAgeNanos) {
    List<NodeInfo> owners =
        metadata.getJobTable().getAssignments().stream()
            .map(TaskAssignment::nodeId)
            .distinct()
            .flatMap(nodeId -> metadata.getNodeTable().findNode(nodeId).stream())
            .filter(node -> node.isRunning() && !isSilent.test(node))
            .toList();
    List<NodeInfo> affected =
        owners.stream()
            .filter(
                node -> {
                  Observation observation = getHealth(node.id()).symptoms.get(symptom);
                  return observation != null
                      && loop.nowNanos() - observation.lastNanos <= maxAgeNanos;
                })
            .toList();
    return affected.size() > Math.max(1, owners.size() / 2)
        && countMachines(affected) > countMachines(owners) / 2;
  }

  /** Starved nodes show every symptom in turn, and a move would only add to their work. */
  private boolean areMostNodesStarved() {
    return loads.getMedianPauseMillis() > LoadReporter.NOTICEABLE_DELAY_MILLIS;
  }

  private static long countMachines(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::machine).distinct().count();
  }

  private boolean tryTakeToken() {
    long now = loop.nowNanos();
    long fullNanos =
        Math.max(bucketFullNanos, now)
            + Tuning.RECOVERY_NANOS
                / (Tuning.MIN_CONFIRMATION_LIMIT + nodes.size() / Tuning.NODES_PER_MOVE);
    if (fullNanos > now + Tuning.RECOVERY_NANOS) {
      return false;
    }
    bucketFullNanos = fullNanos;
    return true;
  }

  private long toNanos(double timeoutCount) {
    return (long) (timeoutCount * (double) timeouts.getFailureNanos());
  }

  private NodeHealth getHealth(String nodeId) {
    return nodes.computeIfAbsent(nodeId, key -> new NodeHealth());
  }
}
