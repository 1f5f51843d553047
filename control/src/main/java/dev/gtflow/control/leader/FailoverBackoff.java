package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.net.Network;
import java.util.HashMap;
import java.util.Map;

/**
 * Keeps overload and flapping nodes from causing a loop of failovers: false suspicions lengthen the
 * failure timeout, and a node that keeps failing waits ever longer before tasks move back to it.
 */
final class FailoverBackoff {
  private static final long MEMORY_NANOS = SECONDS.toNanos(60);
  private static final long MAX_EXTENSION_NANOS = SECONDS.toNanos(6);
  private static final long SETTLE_NANOS = SECONDS.toNanos(3);
  private static final int MAX_SETTLE_DOUBLINGS = 4;

  private static final class NodeHistory {
    long startId;
    boolean isRunning;
    long failedNanos = Network.NEVER;
    int repeatedFailureCount;
    long settledNanos;
  }

  private final Timeouts timeouts;
  private final Map<String, NodeHistory> histories = new HashMap<>();
  private long extensionNanos;
  private long extendedNanos = Network.NEVER;

  FailoverBackoff(Timeouts timeouts) {
    this.timeouts = timeouts;
  }

  void observeNodes(ClusterView view, long nowNanos) {
    histories.keySet().removeIf(nodeId -> view.findNode(nodeId).isEmpty());
    for (NodeInfo node : view.getNodes()) {
      NodeHistory history = getHistory(node.id());
      boolean isSameRun = history.startId == node.startId();
      if (history.isRunning && !(node.isRunning() && isSameRun)) {
        recordFailure(node.id(), nowNanos);
      } else if (!history.isRunning && node.isRunning()) {
        history.settledNanos = nowNanos + (SETTLE_NANOS << history.repeatedFailureCount);
        if (isSameRun && nowNanos - history.failedNanos < getFailureNanos(nowNanos)) {
          extendTimeout(nowNanos);
        }
      }
      history.startId = node.startId();
      history.isRunning = node.isRunning();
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

  /** Returns the failure timeout, with its extension after recent false suspicions. */
  long getFailureNanos(long nowNanos) {
    return timeouts.getFailureNanos()
        + (nowNanos - extendedNanos < MEMORY_NANOS ? extensionNanos : 0);
  }

  /** Returns whether the node has run long enough to be given tasks for the sake of balance. */
  boolean isSettled(String nodeId, long nowNanos) {
    NodeHistory history = getHistory(nodeId);
    return history.isRunning && nowNanos >= history.settledNanos;
  }

  private void extendTimeout(long nowNanos) {
    long failureNanos = getFailureNanos(nowNanos);
    // Nodes that return together are one incident.
    if (nowNanos - extendedNanos > failureNanos) {
      extensionNanos = Math.min(MAX_EXTENSION_NANOS, 2 * failureNanos - timeouts.getFailureNanos());
      extendedNanos = nowNanos;
    }
  }

  private NodeHistory getHistory(String nodeId) {
    return histories.computeIfAbsent(nodeId, key -> new NodeHistory());
  }
}
