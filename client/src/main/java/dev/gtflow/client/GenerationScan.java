package dev.gtflow.client;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.DeletedRange;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the partitions of one generation that a reader may begin: those whose predecessors it has
 * finished. It passes deleted partitions, and throws at one that has taken unread records along.
 */
final class GenerationScan {
  /** The partitions that the reader can begin. */
  final Map<TaskId, HashRange> readyRanges = new LinkedHashMap<>();

  private final RouteWatcher routes;
  private final ReadPositions positions;
  private final KeySelection keys;
  private final RangeTable<Boolean> blockedHashes = new RangeTable<>(false);

  GenerationScan(RouteWatcher routes, ReadPositions positions, KeySelection keys) {
    this.routes = routes;
    this.positions = positions;
    this.keys = keys;
  }

  /**
   * Scans the partitions, parents first.
   *
   * @param unfinishedRanges those that this reader has begun, and that may still grow or be read
   * @param finishedTasks those that it has read to their final ends
   */
  void scanTasks(int groupId, Map<TaskId, HashRange> unfinishedRanges, Set<TaskId> finishedTasks) {
    Map<TaskId, DeletedRange> deletedRanges = positions.collectDeletedRanges(groupId);
    NavigableMap<TaskId, HashRange> ranges = routes.collectReadableRanges(groupId);
    ranges.putAll(unfinishedRanges);
    deletedRanges.forEach((task, deleted) -> ranges.put(task, deleted.range()));
    for (Map.Entry<TaskId, HashRange> entry : ranges.entrySet()) {
      TaskId task = entry.getKey();
      HashRange range = entry.getValue();
      boolean isUnfinished =
          unfinishedRanges.containsKey(task)
              || (!finishedTasks.contains(task) && visitTask(task, range, deletedRanges.get(task)));
      if (isUnfinished) {
        blockedHashes.updateValues(range, unused -> true);
      }
    }
  }

  /** Returns whether the task's successors must wait for it. */
  private boolean visitTask(TaskId task, HashRange range, @Nullable DeletedRange deleted) {
    if (!keys.overlaps(range)) {
      return false;
    }
    if (positions.frontier.hasPassed(task, range)) {
      // A start cursor of another history may have passed a partition that has more records here.
      boolean needsCheck =
          deleted == null
              && (positions.offsets.containsKey(task)
                  || routes.getRangeMap(task.groupId()).findEntry(task.partition()).isPresent());
      if (needsCheck) {
        readyRanges.put(task, range);
      }
      return needsCheck;
    }
    if (blockedHashes.hasValue(range, isBlocked -> isBlocked)) {
      return true;
    }
    if (deleted == null) {
      readyRanges.put(task, range);
    } else {
      positions.passDeletedRange(task, deleted);
      return false;
    }
    return true;
  }
}
