package dev.gtflow.control.leader;

import dev.gtflow.control.failure.LoadReporter;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.HealthTable;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** The latest load reports, and the medians with which each is compared. */
final class LoadTable {
  /** A smaller state is not worth a metadata write. */
  private static final long MIN_STATE_CHANGE_BYTES = 1 << 20;

  private static final int STATE_CHANGE_DIVISOR = 20;

  /** The medians over the active tasks of one group. */
  record GroupLoad(long inputLagMillis, long inputBytesPerSecond, long commitMillis) {}

  private record GroupId(long jobId, int groupId) {
    static GroupId of(TaskLoad load) {
      return new GroupId(load.task().jobId(), load.task().groupId());
    }
  }

  private final Map<String, LeaderInput.Load> nodeLoads = new TreeMap<>();

  /** A task keeps its last load until its next owner reports one. */
  private final Map<TaskId, TaskLoad> taskLoads = new TreeMap<>();

  private final Map<GroupId, GroupLoad> groupLoads = new HashMap<>();
  private long medianPauseMillis;
  private long medianCpuPercent;

  void addReport(LeaderInput.Load report) {
    nodeLoads.put(report.nodeId(), report);
    report
        .tasks()
        .forEach(
            load ->
                taskLoads.merge(
                    load.task(),
                    load,
                    (known, reported) -> reported.epoch() >= known.epoch() ? reported : known));
  }

  /** Drops the reports of failed nodes and deleted tasks, and computes the medians. */
  void updateMedians(Metadata metadata) {
    nodeLoads
        .keySet()
        .removeIf(
            nodeId ->
                metadata.getNodeTable().findNode(nodeId).filter(NodeInfo::isRunning).isEmpty());
    taskLoads.keySet().removeIf(metadata.getJobTable()::isDeleted);
    medianPauseMillis = computeMedian(nodeLoads.values(), LeaderInput.Load::pauseMillis);
    medianCpuPercent = computeMedian(nodeLoads.values(), LeaderInput.Load::cpuPercent);
    groupLoads.clear();
    taskLoads.values().stream()
        .filter(TaskLoad::isActive)
        .collect(Collectors.groupingBy(GroupId::of))
        .forEach(
            (group, loads) ->
                groupLoads.put(
                    group,
                    new GroupLoad(
                        computeMedian(loads, TaskLoad::inputLagMillis),
                        computeMedian(loads, TaskLoad::inputBytesPerSecond),
                        computeMedian(loads, TaskLoad::commitMillis))));
  }

  long getMedianPauseMillis() {
    return medianPauseMillis;
  }

  long getMedianCpuPercent() {
    return medianCpuPercent;
  }

  Optional<GroupLoad> findGroupLoad(TaskLoad load) {
    return Optional.ofNullable(groupLoads.get(GroupId.of(load)));
  }

  /** Returns whether the node's process last reported that it was kept from running. */
  boolean isStarved(String nodeId) {
    LeaderInput.Load load = nodeLoads.get(nodeId);
    return load != null && load.pauseMillis() > LoadReporter.NOTICEABLE_DELAY_MILLIS;
  }

  int getBusyPermille(TaskId task) {
    TaskLoad load = taskLoads.get(task);
    return load == null ? 0 : load.busyPermille();
  }

  /** Returns the mean input rate of the nodes that have input. */
  long computeMeanInputBytesPerSecond() {
    return (long)
        nodeLoads.values().stream()
            .mapToLong(node -> node.tasks().stream().mapToLong(TaskLoad::inputBytesPerSecond).sum())
            .filter(rate -> rate > 0)
            .average()
            .orElse(0);
  }

  /** Returns the state sizes that differ noticeably from those in {@code recorded}. */
  Map<TaskId, Long> listChangedStateBytes(HealthTable recorded) {
    Map<TaskId, Long> changes = new LinkedHashMap<>();
    taskLoads.forEach(
        (task, load) -> {
          long recordedBytes = recorded.getStateBytes(task);
          if (Math.abs(load.stateBytes() - recordedBytes)
              > Math.max(MIN_STATE_CHANGE_BYTES, recordedBytes / STATE_CHANGE_DIVISOR)) {
            changes.put(task, load.stateBytes());
          }
        });
    return changes;
  }

  private static <T> long computeMedian(Collection<T> samples, ToLongFunction<T> measure) {
    long[] values = samples.stream().mapToLong(measure).sorted().toArray();
    return values.length == 0 ? 0 : values[(values.length - 1) / 2];
  }
}
