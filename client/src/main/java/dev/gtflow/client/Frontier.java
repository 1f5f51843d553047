package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * The partitions that a reader has begun, which it does only after it has finished all earlier ones
 * of the same hashes and generation. Of two such partitions, the later has the higher number.
 */
final class Frontier {
  private final NavigableMap<TaskId, HashRange> ranges = new TreeMap<>();
  private final Map<Integer, RangeTable<Integer>> latestPartitionsByGroupId = new HashMap<>();

  Frontier(Map<TaskId, HashRange> begunRanges) {
    begunRanges.forEach(this::addTask);
  }

  void addTask(TaskId task, HashRange range) {
    ranges.put(task, range);
    getLatestPartitions(task).updateValues(range, known -> Math.max(known, task.partition()));
  }

  NavigableMap<TaskId, HashRange> getRanges() {
    return Collections.unmodifiableNavigableMap(ranges);
  }

  boolean hasBegun(TaskId task) {
    return ranges.containsKey(task);
  }

  /** Returns whether a later partition with any hash of {@code range} has begun. */
  boolean hasPassed(TaskId task, HashRange range) {
    return getLatestPartitions(task).hasValue(range, latest -> latest > task.partition());
  }

  /** Returns whether later partitions with all hashes of {@code range} have begun. */
  boolean covers(TaskId task, HashRange range) {
    return !getLatestPartitions(task).hasValue(range, latest -> latest <= task.partition());
  }

  /** Returns the frontier of a reader that has not finished {@code unfinishedTasks} yet. */
  Frontier rewindTo(Set<TaskId> unfinishedTasks) {
    Frontier rewound = new Frontier(Map.of());
    Frontier unfinished = new Frontier(Map.of());
    ranges.forEach(
        (task, range) -> {
          boolean isBlocked =
              unfinished.getLatestPartitions(task).hasValue(range, latest -> latest >= 0);
          if (!isBlocked) {
            rewound.addTask(task, range);
          }
          if (isBlocked || unfinishedTasks.contains(task)) {
            unfinished.addTask(task, range);
          }
        });
    return rewound;
  }

  Frontier retainTasks(Predicate<TaskId> isRetained) {
    Map<TaskId, HashRange> retained = new TreeMap<>(ranges);
    retained.keySet().removeIf(isRetained.negate());
    return new Frontier(retained);
  }

  private RangeTable<Integer> getLatestPartitions(TaskId task) {
    return latestPartitionsByGroupId.computeIfAbsent(task.groupId(), id -> new RangeTable<>(-1));
  }
}
