package dev.gtflow.server.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.StateLimits;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;

/**
 * Finds how many machines may fail before the others cannot take over the keyed state that stays in
 * memory.
 */
final class StateCapacity {
  /** Leaves a third of the promised 30 s for detection and replay. */
  private static final long MAX_RESTORE_NANOS = SECONDS.toNanos(20);

  private static final int WARNING_PERCENT = 80;

  /** The owner is absent while the task waits for one. */
  private record TaskSize(Optional<NodeInfo> owner, long stateBytes) {}

  private final ClusterView cluster;
  private final List<TaskSize> tasks;
  private final Map<String, Long> bytesByNodeId = new TreeMap<>();
  private final Map<String, Long> bytesByMachine = new TreeMap<>();

  StateCapacity(ClusterView cluster) {
    this.cluster = cluster;
    tasks =
        cluster.getJobs().stream()
            .flatMap(job -> job.listTasks().stream())
            .filter(task -> cluster.getResidentStateBytes(task) > 0)
            .map(
                task ->
                    new TaskSize(
                        cluster.findOwner(task).filter(NodeInfo::isRunning),
                        cluster.getResidentStateBytes(task)))
            .sorted(Comparator.comparingLong(TaskSize::stateBytes).reversed())
            .toList();
    for (TaskSize task : tasks) {
      task.owner()
          .ifPresent(owner -> bytesByNodeId.merge(owner.id(), task.stateBytes(), Long::sum));
      task.owner()
          .ifPresent(owner -> bytesByMachine.merge(owner.machine(), task.stateBytes(), Long::sum));
    }
  }

  /**
   * Returns the tolerated count, up to {@code maxCount}, if the machines with the most state fail.
   */
  int countToleratedFailures(int maxCount) {
    List<String> machines =
        bytesByMachine.keySet().stream()
            .sorted(Comparator.comparingLong(machine -> -bytesByMachine.getOrDefault(machine, 0L)))
            .toList();
    int count = maxCount;
    while (count > 0
        && !canTakeOver(Set.copyOf(machines.subList(0, Math.min(count, machines.size()))))) {
      count--;
    }
    return count;
  }

  List<String> listWarnings() {
    List<String> warnings = new ArrayList<>();
    bytesByNodeId.forEach(
        (nodeId, usedBytes) -> {
          long limitBytes = cluster.findNode(nodeId).orElseThrow().profile().stateLimitBytes();
          if (usedBytes > limitBytes / 100 * WARNING_PERCENT) {
            warnings.add(
                "%s: broadcast tables and other state that stays in memory use about %d of %d MiB, and at that limit input pauses"
                    .formatted(nodeId, usedBytes >> 20, limitBytes >> 20));
          }
        });
    return warnings;
  }

  private boolean canTakeOver(Set<String> failedMachines) {
    List<NodeInfo> survivors =
        cluster.getNodes().stream()
            .filter(
                node -> node.state() == NodeState.UP && !failedMachines.contains(node.machine()))
            .toList();
    Map<String, Long> restoredBytes = new HashMap<>();
    Map<String, Long> restoreNanos = new HashMap<>();
    ToLongFunction<NodeInfo> usedBytes =
        node ->
            bytesByNodeId.getOrDefault(node.id(), 0L) + restoredBytes.getOrDefault(node.id(), 0L);
    for (TaskSize task : tasks) {
      if (task.owner().filter(owner -> !failedMachines.contains(owner.machine())).isEmpty()) {
        Optional<NodeInfo> target =
            survivors.stream()
                .filter(
                    node ->
                        StateLimits.canHold(node, usedBytes.applyAsLong(node), task.stateBytes()))
                .min(Comparator.comparingLong(usedBytes));
        if (target.isEmpty()
            || restoreNanos.merge(
                    target.get().id(),
                    StateLimits.estimateRestoreNanos(task.stateBytes()),
                    Long::sum)
                > MAX_RESTORE_NANOS) {
          return false;
        }
        restoredBytes.merge(target.get().id(), task.stateBytes(), Long::sum);
      }
    }
    return true;
  }
}
