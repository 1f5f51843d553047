package dev.gtflow.server.scaling;

import dev.gtflow.control.balance.LoadBalancer;
import dev.gtflow.control.balance.LoadedNode;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** The nodes that can take tasks. */
public record ClusterLoad(List<Node> nodes) {
  /** Leaves room for a failed node's tasks, and for catching up. */
  private static final int TARGET_PERCENT = 60;

  /** The capacity and the CPU utilization of one node. */
  public record Node(int millicores, int cpuPercent) {
    public boolean isSaturated() {
      return cpuPercent >= LoadedNode.SATURATED_PERCENT;
    }
  }

  public int getNodeCount() {
    return nodes.size();
  }

  /** Returns whether no node has CPU time for a further task. */
  public boolean isSaturated() {
    return nodes.stream().allMatch(Node::isSaturated);
  }

  /** Returns how many nodes of the present mean size would run at the target utilization. */
  public double computeNeededNodeCount() {
    return nodes.stream().mapToDouble(node -> (double) node.millicores() * node.cpuPercent()).sum()
        / (TARGET_PERCENT * (double) sumMillicores() / nodes.size());
  }

  long sumMillicores() {
    return nodes.stream().mapToLong(Node::millicores).sum();
  }

  /** Returns whether tasks with these loads, placed heaviest first, leave no node a surplus. */
  boolean canPlaceEvenly(List<Integer> taskPermilles) {
    double meanUtilization =
        taskPermilles.stream().mapToDouble(load -> load).sum() / (double) sumMillicores();
    double[] loads = new double[nodes.size()];
    for (int permille : taskPermilles.stream().sorted(Comparator.reverseOrder()).toList()) {
      int best =
          IntStream.range(0, loads.length)
              .boxed()
              .min(
                  Comparator.comparingDouble(
                      index -> (loads[index] + permille) / nodes.get(index).millicores()))
              .orElseThrow();
      loads[best] += permille;
      if (!LoadBalancer.isWithinShare(
          loads[best] / nodes.get(best).millicores(), meanUtilization)) {
        return false;
      }
    }
    return true;
  }
}
