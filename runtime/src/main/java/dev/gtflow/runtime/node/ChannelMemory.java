package dev.gtflow.runtime.node;

import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.env.MemoryBudget;
import java.util.HashMap;
import java.util.Map;

/**
 * Gives each job shares of the node's memory budget, so that its backlog slows no other. Main loop
 * only.
 */
public final class ChannelMemory {
  public record JobShares(MemoryBudget input, MemoryBudget output) {}

  private final MemoryBudget budget;
  private final ClusterView cluster;
  private final Map<Long, JobShares> sharesByJobId = new HashMap<>();

  ChannelMemory(MemoryBudget budget, ClusterView cluster) {
    this.budget = budget;
    this.cluster = cluster;
  }

  public JobShares getShares(long jobId) {
    sharesByJobId.keySet().removeIf(id -> cluster.findJob(id).isEmpty());
    return sharesByJobId.computeIfAbsent(
        jobId, id -> new JobShares(budget.createShare(), budget.createShare()));
  }
}
