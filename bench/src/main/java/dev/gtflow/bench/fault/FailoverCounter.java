package dev.gtflow.bench.fault;

import dev.gtflow.protocol.admin.ClusterStatus.FailoverSummary;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Separates the failovers that injected faults caused from those of healthy nodes. */
final class FailoverCounter {
  /** A summary also names its tasks' present owners, which change with later moves. */
  private record FailoverKey(long timeMillis, String nodeId) {}

  private final Set<FailoverKey> failovers = new HashSet<>();
  private final List<FailoverSummary> falseFailovers = new ArrayList<>();
  private final Set<String> faultyNodeIds = new HashSet<>();

  /** Attributes the next failover of each of {@code nodeIds} to an injected fault. */
  synchronized void expectFailovers(List<String> nodeIds) {
    faultyNodeIds.addAll(nodeIds);
  }

  /** Counts those of {@code recentFailovers} that no earlier call included. */
  synchronized void addFailovers(List<FailoverSummary> recentFailovers) {
    for (FailoverSummary failover : recentFailovers) {
      if (failovers.add(new FailoverKey(failover.timeMillis(), failover.node()))
          && !faultyNodeIds.remove(failover.node())) {
        falseFailovers.add(failover);
      }
    }
  }

  synchronized String describeFailovers(long warmupEndUnixMillis) {
    long warmupCount =
        falseFailovers.stream().filter(event -> event.timeMillis() < warmupEndUnixMillis).count();
    return "failovers of healthy nodes: %d in the warm-up, %d after it"
        .formatted(warmupCount, falseFailovers.size() - warmupCount);
  }
}
