package dev.gtflow.server.scaling;

import java.util.List;

/** The CPU utilization of each node that can take tasks. */
public record ClusterLoad(List<Integer> cpuPercents) {
  private static final int SATURATED_PERCENT = 85;

  /** Leaves room for a failed node's tasks, and for catching up. */
  private static final int TARGET_PERCENT = 60;

  public int getNodeCount() {
    return cpuPercents.size();
  }

  /** Returns whether no node has CPU time for a further task. */
  public boolean isSaturated() {
    return cpuPercents.stream().allMatch(percent -> percent >= SATURATED_PERCENT);
  }

  /** Returns how many nodes of the present mean size would run at the target utilization. */
  public double computeNeededNodeCount() {
    return cpuPercents.stream().mapToDouble(percent -> percent).sum() / TARGET_PERCENT;
  }
}
