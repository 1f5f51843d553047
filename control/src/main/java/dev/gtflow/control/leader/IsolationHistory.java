package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The nodes that broken links have isolated in the last ten minutes. Links that fail only under
 * load recover as soon as the tasks have left, and their node is then the emptiest.
 */
final class IsolationHistory {
  private static final Logger LOG = LoggerFactory.getLogger(IsolationHistory.class);
  private static final long MEMORY_NANOS = MINUTES.toNanos(10);
  private static final int NODES_PER_EXCLUDED_NODE = 8;

  private record Isolation(long lastNanos, boolean isRepeated) {}

  private final Map<String, Isolation> isolations = new HashMap<>();
  private Set<String> currentIds = Set.of();

  void recordIsolatedNodes(Set<String> isolatedIds, long nowNanos) {
    isolations.values().removeIf(isolation -> nowNanos - isolation.lastNanos() > MEMORY_NANOS);
    for (String nodeId : isolatedIds) {
      boolean isNew = !currentIds.contains(nodeId);
      if (isNew) {
        LOG.warn("keeping tasks off node {}, whose links to other nodes are broken", nodeId);
      }
      isolations.put(
          nodeId,
          new Isolation(nowNanos, isNew ? wasIsolated(nodeId) : wasIsolatedRepeatedly(nodeId)));
    }
    currentIds = isolatedIds;
  }

  boolean isEmpty() {
    return isolations.isEmpty();
  }

  boolean wasIsolated(String nodeId) {
    return isolations.containsKey(nodeId);
  }

  /**
   * Returns whether rebalancing should leave the node empty. If many nodes were isolated
   * repeatedly, the network was at fault, and the rest could not take their load.
   */
  boolean isExcluded(String nodeId, int nodeCount) {
    return wasIsolatedRepeatedly(nodeId)
        && isolations.values().stream().filter(Isolation::isRepeated).count()
            <= nodeCount / NODES_PER_EXCLUDED_NODE;
  }

  private boolean wasIsolatedRepeatedly(String nodeId) {
    Isolation isolation = isolations.get(nodeId);
    return isolation != null && isolation.isRepeated();
  }
}
