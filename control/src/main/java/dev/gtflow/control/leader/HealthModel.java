package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns all evidence about running nodes into one {@link Condition} for each. A {@link Symptom}
 * that lasts is confirmed, and each incident raises the node's penalty, which runs down with the
 * clock. See docs/controller.md.
 */
final class HealthModel {
  private static final Logger LOG = LoggerFactory.getLogger(HealthModel.class);

  private static final long SETTLE_NANOS = SECONDS.toNanos(3);

  /** The penalty of a first incident. A node is quarantined while its penalty is higher. */
  private static final long BASE_PENALTY_NANOS = MINUTES.toNanos(1);

  private static final long MAX_QUARANTINE_NANOS = MINUTES.toNanos(10);

  /** The quarantine after an incident, as a multiple of the penalty that the node had before. */
  private static final double FAILURE_FACTOR = 0.25;

  /** Higher, because only a task that stalls again can show that the cause remains. */
  private static final double EVACUATION_FACTOR = 16;

  /** If more than one node, and more than one in this many, are penalized, the cause is common. */
  private static final int NODES_PER_PENALIZED_NODE = 8;

  private static final int MIN_TOKEN_CAPACITY = 4;
  private static final int NODES_PER_TOKEN = 16;
  private static final long TOKEN_REFILL_NANOS = SECONDS.toNanos(10);

  private static final class Observation {
    long firstNanos;
    long lastNanos;
    boolean isConfirmed;

    Observation(long firstNanos) {
      this.firstNanos = firstNanos;
    }
  }

  private static final class NodeHealth {
    final Map<Symptom, Observation> symptoms = new EnumMap<>(Symptom.class);
    long startId;
    NodeState state = NodeState.DOWN;
    long downNanos = Network.NEVER;

    long settledNanos;
    long penaltyEndNanos = Network.NEVER;
    boolean wasFalselyDeclaredDown;
  }

  private final EventLoop loop;
  private final Replica replica;
  private final Timeouts timeouts;
  private final Map<String, NodeHealth> nodes = new HashMap<>();

  /** When the token bucket, which limits confirmations, is full again. */
  private long bucketFullNanos;

  private boolean isQuarantineCommon;
  private boolean isFalseFailoverCommon;

  HealthModel(ControlContext context) {
    loop = context.getLoop();
    replica = context.replica();
    timeouts = context.timeouts();
  }

  /**
   * Records that {@code symptom} was reported at {@code reportNanos}, and returns whether that
   * confirms it.
   *
   * @param extraDelayNanos prolongs the time until the confirmation
   */
  boolean recordSymptom(String nodeId, Symptom symptom, long reportNanos, long extraDelayNanos) {
    Observation observation =
        getHealth(nodeId).symptoms.computeIfAbsent(symptom, key -> new Observation(reportNanos));
    observation.lastNanos = Math.max(observation.lastNanos, reportNanos);
    long delayNanos =
        toNanos(symptom.confirmationTimeouts)
            + extraDelayNanos
            + (symptom.isCausedByConnecting() ? timeouts.getConnectNanos(nodes.size()) : 0);
    if (observation.isConfirmed
        || reportNanos - observation.firstNanos < delayNanos
        || isCommon(symptom)
        || !tryTakeToken()) {
      return false;
    }
    LOG.warn("moving tasks off node {}: {}", nodeId, symptom.description);
    observation.isConfirmed = true;
    if (symptom == Symptom.UNREACHABLE_FROM_CLIENT) {
      // Those reports end when the tasks have left, not when the link works again.
      setQuarantine(getHealth(nodeId), MAX_QUARANTINE_NANOS);
    }
    return true;
  }

  boolean recordSymptom(String nodeId, Symptom symptom) {
    return recordSymptom(nodeId, symptom, loop.nowNanos(), 0);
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

  long getExpiryNanos(Symptom symptom) {
    return Math.max(symptom.expiryNanos, timeouts.getFailureNanos());
  }

  boolean hasSymptom(String nodeId, Symptom symptom) {
    return getHealth(nodeId).symptoms.containsKey(symptom);
  }

  /** Records that the node, or one of its tasks, has failed. */
  void recordFailure(String nodeId) {
    addPenalty(getHealth(nodeId), FAILURE_FACTOR);
  }

  /** Records the end of a fault for which the node's tasks had to leave. */
  void recordEvacuation(String nodeId) {
    addPenalty(getHealth(nodeId), EVACUATION_FACTOR);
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
        recordSymptom(node.id(), Symptom.FAULT);
      }
      expireSymptoms(health);
    }

    isQuarantineCommon = isPenaltyCommon(this::isQuarantined);
    isFalseFailoverCommon = isPenaltyCommon(health -> health.wasFalselyDeclaredDown);
  }

  Condition getCondition(NodeInfo node, boolean isSilent, boolean isSlow) {
    NodeHealth health = getHealth(node.id());
    // A run that is only now being registered has none of its predecessor's symptoms.
    boolean isKnownRun = health.startId == node.startId() && health.state != NodeState.DOWN;

    if (node.state() == NodeState.DRAINING) {
      return Condition.DRAINING;
    } else if (isSlow
        || (isKnownRun && health.symptoms.values().stream().anyMatch(each -> each.isConfirmed))) {
      return Condition.UNFIT;
    } else if (isKnownRun && (isSilent || !health.symptoms.isEmpty())) {
      return Condition.SUSPECTED;
    } else if (isQuarantined(health) && !isQuarantineCommon) {
      return Condition.QUARANTINED;
    }
    return isKnownRun && !isSettling(node) ? Condition.HEALTHY : Condition.SETTLING;
  }

  /** Returns the node's failure timeout, which a false failover doubles while the penalty lasts. */
  long getFailureNanos(String nodeId) {
    NodeHealth health = getHealth(nodeId);

    return toNanos(isFalseFailoverCommon || health.wasFalselyDeclaredDown ? 2 : 1);
  }

  private void updateRun(NodeInfo node, NodeHealth health) {
    long now = loop.nowNanos();
    boolean isSameRun = health.startId == node.startId();
    if (health.state != NodeState.DOWN && !(node.isRunning() && isSameRun)) {
      health.downNanos = now;
      // A restart after a drain is planned.
      addPenalty(health, health.state == NodeState.DRAINING ? 0 : FAILURE_FACTOR);
    } else if (health.state == NodeState.DOWN && node.isRunning()) {
      health.settledNanos = now + SETTLE_NANOS;
      health.wasFalselyDeclaredDown |=
          isSameRun && now - health.downNanos < getFailureNanos(node.id());
    }
    if (!isSameRun || !node.isRunning()) {
      health.symptoms.clear();
    }

    health.startId = node.startId();
    health.state = node.state();
  }

  private void expireSymptoms(NodeHealth health) {
    for (Symptom symptom : List.copyOf(health.symptoms.keySet())) {
      Observation observation = requireNonNull(health.symptoms.get(symptom));
      if (loop.nowNanos() - observation.lastNanos > getExpiryNanos(symptom)) {
        health.symptoms.remove(symptom);
        if (observation.isConfirmed && !isQuarantined(health)) {
          addPenalty(health, EVACUATION_FACTOR);
        }
      }
    }
  }

  private void addPenalty(NodeHealth health, double factor) {
    setQuarantine(
        health, Math.min(MAX_QUARANTINE_NANOS, (long) (factor * (double) getPenaltyNanos(health))));
  }

  private void setQuarantine(NodeHealth health, long quarantineNanos) {
    health.penaltyEndNanos = loop.nowNanos() + BASE_PENALTY_NANOS + quarantineNanos;
    health.settledNanos = loop.nowNanos() + SETTLE_NANOS;
  }

  private long getPenaltyNanos(NodeHealth health) {
    return Math.max(0, health.penaltyEndNanos - loop.nowNanos());
  }

  private boolean isQuarantined(NodeHealth health) {
    return getPenaltyNanos(health) > BASE_PENALTY_NANOS;
  }

  private boolean isPenaltyCommon(Predicate<NodeHealth> isPenalized) {
    return nodes.values().stream().filter(isPenalized).count()
        > Math.max(1, nodes.size() / NODES_PER_PENALIZED_NODE);
  }

  /** Returns whether most task owners, on most of their machines, have {@code symptom}. */
  private boolean isCommon(Symptom symptom) {
    List<NodeInfo> owners =
        replica.getMetadata().getJobTable().getAssignments().stream()
            .map(TaskAssignment::nodeId)
            .distinct()
            .flatMap(nodeId -> replica.findNode(nodeId).stream())
            .toList();
    List<NodeInfo> affected =
        owners.stream().filter(node -> hasSymptom(node.id(), symptom)).toList();
    return affected.size() > Math.max(1, owners.size() / 2)
        && countMachines(affected) > countMachines(owners) / 2;
  }

  private static long countMachines(List<NodeInfo> nodes) {
    return nodes.stream().map(NodeInfo::machine).distinct().count();
  }

  private boolean tryTakeToken() {
    long now = loop.nowNanos();
    long fullNanos =
        Math.max(bucketFullNanos, now)
            + TOKEN_REFILL_NANOS / (MIN_TOKEN_CAPACITY + nodes.size() / NODES_PER_TOKEN);
    if (fullNanos > now + TOKEN_REFILL_NANOS) {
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
