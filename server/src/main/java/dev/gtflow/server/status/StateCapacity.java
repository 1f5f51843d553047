package dev.gtflow.server.status;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.metadata.StateLimits;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.runtime.state.SpillFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Finds how many machines may fail before the others cannot take over their keyed state. */
final class StateCapacity {
  /** Leaves a third of the promised 30 s for detection and replay. */
  private static final long MAX_RESTORE_NANOS = SECONDS.toNanos(20);

  private static final int WARNING_PERCENT = 80;

  /** The owner is absent while the task waits for one. */
  private record TaskSize(Optional<NodeInfo> owner, long stateBytes) {}

  private final ClusterView cluster;
  private final Map<String, StatusCollector.NodeReport> reports;
  private final List<TaskSize> tasks;
  private final Map<String, Long> bytesByNodeId = new TreeMap<>();
  private final Map<String, Long> bytesByMachine = new TreeMap<>();

  StateCapacity(ClusterView cluster, Map<String, StatusCollector.NodeReport> reports) {
    this.reports = reports;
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
    reports.forEach(
        (nodeId, report) ->
            cluster
                .findNode(nodeId)
                .filter(node -> report.spilledStateBytes() > 0)
                .ifPresent(node -> bytesByMachine.put(node.machine(), 0L)));
    for (TaskSize task : tasks) {
      task.owner()
          .ifPresent(owner -> bytesByNodeId.merge(owner.id(), task.stateBytes(), Long::sum));
      task.owner()
          .ifPresent(owner -> bytesByMachine.merge(owner.machine(), task.stateBytes(), Long::sum));
    }
  }

  /**
   * Returns the tolerated count, up to {@code maxCount}, if the machines with the most resident
   * state, or those with the most spilled keys, fail.
   */
  int countToleratedFailures(int maxCount) {
    Map<String, Long> spilledKeysByMachine = new HashMap<>();
    for (NodeInfo node : cluster.getNodes()) {
      spilledKeysByMachine.merge(node.machine(), getSpilledKeyCount(node), Long::sum);
    }
    int count = countToleratedFailures(maxCount, bytesByMachine);
    return spilledKeysByMachine.values().stream().allMatch(keyCount -> keyCount == 0)
        ? count
        : countToleratedFailures(count, spilledKeysByMachine);
  }

  private int countToleratedFailures(int maxCount, Map<String, Long> sizesByMachine) {
    List<String> machines =
        bytesByMachine.keySet().stream()
            .sorted(Comparator.comparingLong(machine -> -sizesByMachine.getOrDefault(machine, 0L)))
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
                "%s: keyed state uses about %d of %d MiB, and at that limit it spills to disk or input pauses"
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
            || restoreNanos.merge(target.get().id(), estimateRestoreNanos(task), Long::sum)
                > MAX_RESTORE_NANOS) {
          return false;
        }
        restoredBytes.merge(target.get().id(), task.stateBytes(), Long::sum);
      }
    }
    return canSpill(failedMachines, survivors);
  }

  /** Divides the owner's spilled keys among its tasks in proportion to their resident state. */
  private long estimateRestoreNanos(TaskSize task) {
    long spilledKeyCount =
        task.owner()
            .map(
                owner ->
                    Math.round(
                        (double) getSpilledKeyCount(owner)
                            * task.stateBytes()
                            / bytesByNodeId.getOrDefault(owner.id(), task.stateBytes())))
            .orElse(0L);
    return StateLimits.estimateRestoreNanos(task.stateBytes())
        + StateLimits.estimateSpilledRestoreNanos(spilledKeyCount);
  }

  private long getSpilledKeyCount(NodeInfo node) {
    StatusCollector.NodeReport report = reports.get(node.id());
    return report == null ? 0 : report.spilledKeyCount();
  }

  /** Placement knows nothing of disks, so every survivor needs room for an equal share. */
  private boolean canSpill(Set<String> failedMachines, List<NodeInfo> survivors) {
    long spilledBytes =
        cluster.getNodes().stream()
            .filter(node -> failedMachines.contains(node.machine()))
            .flatMap(node -> Stream.ofNullable(reports.get(node.id())))
            .mapToLong(StatusCollector.NodeReport::spilledStateBytes)
            .sum();
    long taskCount =
        tasks.stream()
            .filter(
                task ->
                    task.owner()
                        .filter(owner -> failedMachines.contains(owner.machine()))
                        .isPresent())
            .count();
    long shareBytes = spilledBytes / Math.max(1, Math.min(taskCount, survivors.size()));
    return spilledBytes == 0
        || survivors.stream()
            .filter(
                node ->
                    bytesByNodeId.getOrDefault(node.id(), 0L)
                            + shareBytes
                            + sumResidentBytes(failedMachines) / survivors.size()
                        > node.profile().stateLimitBytes())
            .flatMap(node -> Stream.ofNullable(reports.get(node.id())))
            .map(StatusCollector.NodeReport::disk)
            .allMatch(
                disk ->
                    disk.totalBytes() == 0
                        || disk.freeBytes() - SpillFile.RESERVED_DISK_BYTES >= shareBytes);
  }

  private long sumResidentBytes(Set<String> machines) {
    return machines.stream().mapToLong(machine -> bytesByMachine.getOrDefault(machine, 0L)).sum();
  }
}
