package dev.gtflow.control.balance;

import dev.gtflow.protocol.cluster.TaskId;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;

/** A node that may keep its tasks, as one step of {@link LoadBalancer} sees and changes it. */
public final class LoadedNode {
  /** From this CPU utilization on, a node has no time for a further task. */
  public static final int SATURATED_PERCENT = 85;

  final String id;
  final int capacityMillicores;
  final int cpuPercent;
  final boolean isTarget;
  final Map<TaskId, Integer> permilleByTask = new LinkedHashMap<>();
  final Map<TaskId, Long> storedBytesByTask = new HashMap<>();
  int loadPermille;
  boolean isWarmingUp;

  /** Creates a node without tasks. Only if it {@code isTarget} can it receive one. */
  public LoadedNode(String id, int capacityMillicores, int cpuPercent, boolean isTarget) {
    this.id = id;
    this.capacityMillicores = capacityMillicores;
    this.cpuPercent = cpuPercent;
    this.isTarget = isTarget;
  }

  /** Adds a task. While one with a load {@code isTaskWarmingUp}, the node gives up none. */
  public void addTask(TaskId task, int permille, boolean isTaskWarmingUp) {
    permilleByTask.put(task, permille);
    loadPermille += permille;
    isWarmingUp |= isTaskWarmingUp && permille >= LoadBalancer.getMinTaskPermille(false);
  }

  public void setStoredBytes(TaskId task, long storedBytes) {
    storedBytesByTask.put(task, storedBytes);
  }

  void removeTask(TaskId task, int permille) {
    permilleByTask.remove(task);
    loadPermille -= permille;
  }

  /** Returns the share of its capacity that its tasks would use with {@code addedPermille}. */
  double computeUtilization(int addedPermille) {
    return (double) (loadPermille + addedPermille) / capacityMillicores;
  }
}
