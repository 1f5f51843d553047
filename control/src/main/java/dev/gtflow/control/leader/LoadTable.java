package dev.gtflow.control.leader;

import dev.gtflow.control.failure.LoadReporter;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.HealthTable;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * The latest load reports. Every measure is compared with the median of its peers, so an overload
 * of all machines shows nowhere.
 */
final class LoadTable {
  /** A smaller change of a state's size, or one under 5%, is not worth a metadata write. */
  private static final long MIN_STATE_CHANGE_BYTES = 1 << 20;

  /** The medians over the active tasks of one group. */
  private record GroupLoad(long inputLagMillis, long inputBytesPerSecond, long commitMillis) {
    static GroupLoad of(List<TaskLoad> loads) {
      // A stalled task reports no lag, which does not mean that it is current.
      return new GroupLoad(
          computeMedian(
              loads.stream().filter(load -> load.inputLagMillis() > 0).toList(),
              TaskLoad::inputLagMillis),
          computeMedian(loads, TaskLoad::inputBytesPerSecond),
          computeMedian(loads, TaskLoad::commitMillis));
    }
  }

  /** An epoch has recovered once it was on time after its {@link Tuning#RECOVERY_NANOS}. */
  private record TaskEntry(
      TaskLoad load, String nodeId, long recoveryEndNanos, boolean hasRecovered) {}

  private final Map<String, LeaderInput.Load> nodeLoads = new TreeMap<>();

  /** A task keeps its last load until its next owner reports one. */
  private final Map<TaskId, TaskEntry> tasks = new TreeMap<>();

  private Map<TaskId, GroupLoad> groupLoadsByFirstTask = Map.of();
  private long medianPauseMillis;
  private long medianCommitMillis;
  private long medianLongPauseCount;
  private long medianCpuPercent;

  void addReport(LeaderInput.Load report, long nowNanos) {
    nodeLoads.put(report.nodeId(), report);
    for (TaskLoad load : report.tasks()) {
      TaskEntry known = tasks.get(load.task());
      if (known == null || load.epoch() > known.load().epoch()) {
        tasks.put(
            load.task(),
            new TaskEntry(
                load,
                report.nodeId(),
                nowNanos + Tuning.RECOVERY_NANOS,
                /* hasRecovered= */ false));
      } else if (load.epoch() == known.load().epoch()) {
        boolean hasRecovered =
            known.hasRecovered() || (nowNanos >= known.recoveryEndNanos() && !isLate(load));
        tasks.put(
            load.task(),
            new TaskEntry(load, report.nodeId(), known.recoveryEndNanos(), hasRecovered));
      }
    }
  }

  /** Drops the last loads of tasks that no longer run. */
  void removeTasks(List<TaskId> idleTasks) {
    idleTasks.forEach(tasks::remove);
  }

  /**
   * Drops the reports of failed nodes and of deleted or stopped tasks, and computes the medians.
   */
  void updateMedians(Metadata metadata) {
    nodeLoads
        .keySet()
        .removeIf(
            nodeId ->
                metadata.getNodeTable().findNode(nodeId).filter(NodeInfo::isRunning).isEmpty());
    tasks.keySet().removeIf(metadata.getJobTable()::isDeleted);
    tasks.keySet().removeIf(metadata::isStopped);
    // A node that has never reported has had no pause.
    long nodeCount =
        metadata.getNodeTable().getNodes().stream().filter(NodeInfo::isRunning).count();
    medianPauseMillis =
        computeMedian(
            nodeLoads.values().stream().mapToLong(LeaderInput.Load::pauseMillis), nodeCount);
    medianLongPauseCount =
        computeMedian(
            nodeLoads.values().stream().mapToLong(LeaderInput.Load::longPauseCount), nodeCount);
    medianCommitMillis =
        computeMedian(
            nodeLoads.values().stream()
                .flatMapToLong(
                    node -> node.tasks().stream().mapToLong(TaskLoad::commitMillis).max().stream())
                .filter(millis -> millis > 0),
            2);
    medianCpuPercent = computeMedian(nodeLoads.values(), LeaderInput.Load::cpuPercent);
    groupLoadsByFirstTask =
        tasks.values().stream()
            .map(TaskEntry::load)
            .filter(TaskLoad::isActive)
            .collect(
                Collectors.groupingBy(
                    LoadTable::getFirstTask,
                    Collectors.collectingAndThen(Collectors.toList(), GroupLoad::of)));
  }

  long getMedianCpuPercent() {
    return medianCpuPercent;
  }

  /** Counts the collector's pauses too, in which cores are idle but of no use to a further task. */
  int getCpuPercent(String nodeId) {
    LeaderInput.Load report = nodeLoads.get(nodeId);
    return report == null ? 0 : Math.min(100, report.cpuPercent() + report.collectorPercent());
  }

  /** Returns the number of clients that reached the node before its last report. */
  int getClientCount(String nodeId) {
    LeaderInput.Load report = nodeLoads.get(nodeId);
    return report == null ? 0 : report.clientCount();
  }

  long sumStoredBytes(String nodeId) {
    LeaderInput.Load report = nodeLoads.get(nodeId);
    return report == null ? 0 : report.tasks().stream().mapToLong(TaskLoad::storedBytes).sum();
  }

  /** Returns the load of the node's tasks for its busy cores, relative to the median node. */
  double computeRelativeSpeed(LeaderInput.Load report) {
    long medianSpeed =
        computeMedian(
            nodeLoads.values().stream()
                .mapToLong(LoadTable::computeSpeed)
                .filter(speed -> speed > 0),
            1);
    long speed = computeSpeed(report);
    return speed == 0 || medianSpeed == 0 ? 1 : (double) speed / (double) medianSpeed;
  }

  /** Returns the millionths of the node's busy CPU time that are its tasks' load. */
  private static long computeSpeed(LeaderInput.Load report) {
    return 100_000_000L
        * report.tasks().stream().mapToLong(TaskLoad::loadPermille).sum()
        / Math.max(1, (long) report.cpuPercent() * report.millicores());
  }

  long getMedianPauseMillis() {
    return medianPauseMillis;
  }

  /** Returns the longest commit that most nodes with commits, and at least two, have had. */
  long getMedianCommitMillis() {
    return medianCommitMillis;
  }

  /**
   * An overload delays the relays first, and would delay their successors too. A commit passes
   * several, so only a pause that exceeds the usual commit singles out its node.
   */
  boolean isLongPause(long pauseMillis) {
    return isOutlier(pauseMillis, Math.max(medianPauseMillis, medianCommitMillis / 2));
  }

  /** Returns whether the node has lately paused much more often than the median one. */
  boolean hasRecurringPauses(String nodeId) {
    LeaderInput.Load load = nodeLoads.get(nodeId);
    return load != null
        && load.longPauseCount()
            >= 2 * medianLongPauseCount + LoadReporter.MIN_RECURRING_PAUSE_COUNT;
  }

  /** Returns whether the node's process last reported that it was kept from running. */
  boolean isStarved(String nodeId) {
    LeaderInput.Load load = nodeLoads.get(nodeId);
    return load != null && load.pauseMillis() > LoadReporter.NOTICEABLE_DELAY_MILLIS;
  }

  /** Returns whether the task is late although it has had the time to recover from its move. */
  boolean isLateAfterRecovery(TaskLoad load, long nowNanos) {
    return isLate(load)
        && nowNanos >= Objects.requireNonNull(tasks.get(load.task())).recoveryEndNanos();
  }

  /**
   * Returns whether more tasks on other nodes than one step moves have been late since they moved.
   */
  boolean areOtherNodesRecovering(String nodeId) {
    return tasks.values().stream()
            .filter(
                task ->
                    !task.hasRecovered() && !task.nodeId().equals(nodeId) && isLate(task.load()))
            .count()
        > nodeLoads.size() / Tuning.NODES_PER_MOVE;
  }

  boolean hasLateCommits(TaskLoad load) {
    return isOutlier(load.commitMillis(), getGroupLoad(load).commitMillis());
  }

  boolean isHeavy(TaskLoad load) {
    return load.busyPermille() > Tuning.HEAVY_TASK_PERMILLE
        || load.inputBytesPerSecond() > 2 * getGroupLoad(load).inputBytesPerSecond();
  }

  /** Returns whether the task ran on its owner, but is now suspended, blocked or restoring. */
  boolean isInterrupted(TaskAssignment owner) {
    TaskEntry entry = tasks.get(owner.task());
    LeaderInput.Load report = nodeLoads.get(owner.nodeId());
    return entry != null
        && report != null
        && entry.nodeId().equals(owner.nodeId())
        && report.tasks().stream().noneMatch(load -> load.task().equals(owner.task()));
  }

  /** Returns the task's last load, also that of an earlier owner, if this leader has got one. */
  Optional<TaskLoad> findLoad(TaskId task) {
    return Optional.ofNullable(tasks.get(task)).map(TaskEntry::load);
  }

  int getBusyPermille(TaskId task) {
    TaskEntry entry = tasks.get(task);
    return entry == null ? 0 : entry.load().busyPermille();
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
    tasks.forEach(
        (task, entry) -> {
          long recordedBytes = recorded.getStateBytes(task);
          if (Math.abs(entry.load().stateBytes() - recordedBytes)
              > Math.max(MIN_STATE_CHANGE_BYTES, recordedBytes / 20)) {
            changes.put(task, entry.load().stateBytes());
          }
        });
    return changes;
  }

  private boolean isLate(TaskLoad load) {
    return hasLateCommits(load)
        || (load.inputBytesPerSecond() > 0
            && isOutlier(load.inputLagMillis(), getGroupLoad(load).inputLagMillis()));
  }

  private GroupLoad getGroupLoad(TaskLoad load) {
    return Objects.requireNonNullElseGet(
        groupLoadsByFirstTask.get(getFirstTask(load)), () -> GroupLoad.of(List.of(load)));
  }

  private static TaskId getFirstTask(TaskLoad load) {
    return new TaskId(load.task().jobId(), load.task().groupId(), 0);
  }

  private static boolean isOutlier(long millis, long medianMillis) {
    return millis > 2 * medianMillis + LoadReporter.NOTICEABLE_DELAY_MILLIS;
  }

  private static <T> long computeMedian(Collection<T> samples, ToLongFunction<T> measure) {
    return computeMedian(samples.stream().mapToLong(measure), 1);
  }

  /** Returns the lower median, after adding zeros up to {@code minCount} samples. */
  private static long computeMedian(LongStream samples, long minCount) {
    long[] values = samples.toArray();
    values = Arrays.copyOf(values, (int) Math.max(values.length, Math.max(1, minCount)));
    Arrays.sort(values);
    return values[(values.length - 1) / 2];
  }
}
