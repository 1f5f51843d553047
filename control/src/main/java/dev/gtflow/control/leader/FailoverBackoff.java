package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.net.Network;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps overload and flapping nodes from causing a loop of failovers. A false suspicion doubles
 * that node's failure timeout once; only a quick succession of them lengthens every node's, because
 * a longer timeout prolongs the stall of the next real failure. A node that keeps failing waits
 * ever longer before tasks move back to it.
 */
final class FailoverBackoff {
  private static final long MEMORY_NANOS = SECONDS.toNanos(60);
  private static final long MAX_EXTENSION_NANOS = SECONDS.toNanos(6);
  private static final long SETTLE_NANOS = SECONDS.toNanos(3);
  private static final int MAX_SETTLE_DOUBLINGS = 4;

  /** A failover within this time of a falsely suspected node's return may be part of a loop. */
  private static final long SUCCESSION_NANOS = SECONDS.toNanos(15);

  private static final class NodeHistory {
    long startId;
    boolean isRunning;
    boolean isDraining;
    long failedNanos = Network.NEVER;
    long falseSuspicionNanos = Network.NEVER;
    int repeatedFailureCount;
    long settledNanos;
  }

  private final Timeouts timeouts;
  private final Map<String, NodeHistory> histories = new HashMap<>();
  private long extensionNanos;
  private long extendedNanos = Network.NEVER;
  private long lastFalseSuspicionNanos = Network.NEVER;

  FailoverBackoff(Timeouts timeouts) {
    this.timeouts = timeouts;
  }

  void observeNodes(ClusterView view, long nowNanos) {
    histories.keySet().removeIf(nodeId -> view.findNode(nodeId).isEmpty());
    for (NodeInfo node : view.getNodes()) {
      NodeHistory history = getHistory(node.id());
      boolean isSameRun = history.startId == node.startId();
      if (history.isRunning && !(node.isRunning() && isSameRun)) {
        if (history.isDraining) {
          // A planned restart is no repeated failure.
          history.failedNanos = Network.NEVER;
        }
        recordFailure(node.id(), nowNanos);
      } else if (!history.isRunning && node.isRunning()) {
        history.settledNanos = nowNanos + (SETTLE_NANOS << history.repeatedFailureCount);
        if (isSameRun && nowNanos - history.failedNanos < getFailureNanos(node.id(), nowNanos)) {
          recordFalseSuspicion(node.id(), nowNanos);
        }
      }
      history.startId = node.startId();
      history.isRunning = node.isRunning();
      history.isDraining = node.state() == NodeState.DRAINING;
    }
    // With all tasks on one node, its failure would move them all to JVMs with uncompiled code.
    if (histories.size() > 2
        && histories.keySet().stream().filter(nodeId -> isSettled(nodeId, nowNanos)).count() < 2) {
      for (NodeHistory history : histories.values()) {
        history.settledNanos = Math.min(history.settledNanos, nowNanos + SETTLE_NANOS);
      }
    }
  }

  /** Records that the node failed, or lost a task that it could not run. */
  void recordFailure(String nodeId, long nowNanos) {
    NodeHistory history = getHistory(nodeId);
    boolean isRepeated = nowNanos - history.failedNanos < MEMORY_NANOS;
    history.repeatedFailureCount =
        isRepeated ? Math.min(MAX_SETTLE_DOUBLINGS, history.repeatedFailureCount + 1) : 0;
    history.failedNanos = nowNanos;
    history.settledNanos = nowNanos + (SETTLE_NANOS << history.repeatedFailureCount);
  }

  /** Returns the node's failure timeout, with its extension after recent false suspicions. */
  long getFailureNanos(String nodeId, long nowNanos) {
    long baseNanos = timeouts.getFailureNanos();
    boolean wasFalselySuspected = nowNanos - getHistory(nodeId).falseSuspicionNanos < MEMORY_NANOS;
    return baseNanos
        + Math.max(
            wasFalselySuspected ? Math.min(MAX_EXTENSION_NANOS, baseNanos) : 0,
            nowNanos - extendedNanos < MEMORY_NANOS ? extensionNanos : 0);
  }

  /** Returns whether the node has run long enough to be given tasks for the sake of balance. */
  boolean isSettled(String nodeId, long nowNanos) {
    NodeHistory history = getHistory(nodeId);
    return history.isRunning && nowNanos >= history.settledNanos;
  }

  private void recordFalseSuspicion(String nodeId, long nowNanos) {
    NodeHistory history = getHistory(nodeId);
    long failureNanos = getFailureNanos(nodeId, nowNanos);
    boolean isSuccession = history.failedNanos - lastFalseSuspicionNanos < SUCCESSION_NANOS;
    history.falseSuspicionNanos = nowNanos;
    lastFalseSuspicionNanos = nowNanos;
    // Nodes that return together are one incident.
    if (isSuccession && nowNanos - extendedNanos > failureNanos) {
      extensionNanos = Math.min(MAX_EXTENSION_NANOS, 2 * failureNanos - timeouts.getFailureNanos());
      extendedNanos = nowNanos;
    }
  }

  private NodeHistory getHistory(String nodeId) {
    return histories.computeIfAbsent(nodeId, key -> new NodeHistory());
  }
}
