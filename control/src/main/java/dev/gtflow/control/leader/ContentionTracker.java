package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.failure.LoadReporter;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Network;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Publishes which nodes their hypervisor delays most. They are healthy and keep their shards, but
 * should not relay, since a relay's stall delays every commit of its cell. See journal/waves.md.
 */
final class ContentionTracker {
  /** Each change wakes every node, and may move a relay's connections. */
  private static final long MIN_INTERVAL_NANOS = SECONDS.toNanos(15);

  /** At most one of so many nodes counts, so that each cell keeps others. */
  private static final int NODES_PER_CONTENDED_NODE = 3;

  private final Map<String, Integer> stealPercents = new HashMap<>();
  private long publicationNanos = Network.NEVER;

  void addReport(LeaderInput.Load report) {
    stealPercents.put(report.nodeId(), report.stealPercent());
  }

  /** Appends a change to {@code batch}, if one is due. */
  void publishChanges(Metadata draft, long nowNanos, Consumer<Command> batch) {
    if (nowNanos - publicationNanos < MIN_INTERVAL_NANOS) {
      return;
    }
    Set<String> previousIds = draft.getHealthTable().getContendedNodeIds();
    stealPercents.keySet().removeIf(nodeId -> draft.getNodeTable().findNode(nodeId).isEmpty());
    List<String> nodeIds =
        draft.getNodeTable().getNodes().stream()
            .map(NodeInfo::id)
            .filter(id -> computeScore(id, previousIds) >= LoadReporter.CONTENDED_STEAL_PERCENT)
            .sorted(Comparator.comparingInt(id -> -computeScore(id, previousIds)))
            .limit(draft.getNodeTable().getNodes().size() / NODES_PER_CONTENDED_NODE)
            .toList();
    if (!previousIds.equals(Set.copyOf(nodeIds))) {
      publicationNanos = nowNanos;
      batch.accept(new Command.SetContendedNodes(nodeIds));
    }
  }

  /** A contended node stays one until it reports less than half of what made it one. */
  private int computeScore(String nodeId, Set<String> previousIds) {
    return previousIds.contains(nodeId)
        ? 2 * stealPercents.getOrDefault(nodeId, LoadReporter.CONTENDED_STEAL_PERCENT)
        : stealPercents.getOrDefault(nodeId, 0);
  }
}
