package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.DeletedRange;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** A reader's offsets and {@link Frontier} in one sink. See journal/range-cursors.md. */
final class ReadPositions {
  final Map<TaskId, Long> offsets;
  final Frontier frontier;

  private final RouteWatcher routes;
  private final String sinkName;

  ReadPositions(RouteWatcher routes, String sinkName, Optional<Cursor> start) {
    this(
        routes,
        sinkName,
        start.map(Cursor::offsets).orElse(Map.of()),
        new Frontier(start.map(cursor -> cursor.ranges().frontier()).orElse(Map.of())));
  }

  private ReadPositions(
      RouteWatcher routes, String sinkName, Map<TaskId, Long> offsets, Frontier frontier) {
    this.routes = routes;
    this.sinkName = sinkName;
    this.offsets = new HashMap<>(offsets);
    this.frontier = frontier;
  }

  long getOffset(TaskId task) {
    return offsets.getOrDefault(task, 0L);
  }

  void beginTask(TaskId task, HashRange range) {
    frontier.addTask(task, range);
    if (isChanged(task.groupId())) {
      offsets.putIfAbsent(task, 0L);
    }
  }

  /** Partitions that are created later start at offset 0, so deleted records are reported. */
  void startAtOldestRecords(JobEndpoints.Endpoint sink) {
    for (JobEndpoints.Generation generation : sink.generations()) {
      routes
          .collectReadableRanges(generation.groupId())
          .keySet()
          .forEach(task -> offsets.put(task, ReadRequest.EARLIEST));
      collectDeletedRanges(generation.groupId())
          .forEach((task, deleted) -> offsets.put(task, deleted.endOffset()));
    }
  }

  Map<TaskId, DeletedRange> collectDeletedRanges(int groupId) {
    return routes.getLayout(groupId).deletedRanges().getOrDefault(sinkName, List.of()).stream()
        .collect(
            Collectors.toMap(
                deleted -> new TaskId(routes.getJobId(), groupId, deleted.partition()),
                deleted -> deleted));
  }

  /** Passes a partition whose logs are deleted, or throws if the reader has not finished it. */
  void passDeletedRange(TaskId task, DeletedRange deleted) {
    long offset = getOffset(task);
    String position =
        "the cursor is at offset %s in partition %s of sink \"%s\""
            .formatted(offset, task.partition(), sinkName);
    if (offset > deleted.endOffset()) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          position + ", but the partition ends at offset " + deleted.endOffset());
    }
    if (offset != ReadRequest.EARLIEST && offset < deleted.endOffset()) {
      throw new RequestException(
          ReadRequest.CURSOR_TRIMMED,
          "%s, but the records before offset %s were deleted; read without a cursor to get the rest"
              .formatted(position, deleted.endOffset()));
    }
    offsets.put(task, deleted.endOffset());
    frontier.addTask(task, deleted.range());
  }

  /** Returns a copy that precedes {@code batches}, which must be newer than the last compaction. */
  ReadPositions rewindTo(Collection<SinkBatch> batches) {
    Map<TaskId, Long> rewound = new HashMap<>(offsets);
    Set<TaskId> unfinishedTasks = new HashSet<>();
    for (SinkBatch batch : batches) {
      TaskId task = new TaskId(routes.getJobId(), batch.groupId(), batch.partition());
      rewound.merge(task, batch.firstOffset(), Math::min);
      unfinishedTasks.add(task);
    }
    return new ReadPositions(routes, sinkName, rewound, frontier.rewindTo(unfinishedTasks));
  }

  /**
   * Returns a copy without the positions that others imply. The last record of each hash stays,
   * since only its history id tells this history from one that continued an older copy.
   */
  ReadPositions compact(Predicate<TaskId> hasHistoryId, PartitionSelection selection) {
    Frontier verifiable = frontier.retainTasks(hasHistoryId);
    Map<TaskId, DeletedRange> deletedRanges = new HashMap<>();
    offsets.keySet().stream()
        .map(TaskId::groupId)
        .distinct()
        .filter(routes::hasLayout)
        .forEach(groupId -> deletedRanges.putAll(collectDeletedRanges(groupId)));
    Map<TaskId, Long> kept = new HashMap<>();
    offsets.forEach(
        (task, offset) -> {
          HashRange range = frontier.getRanges().get(task);
          boolean isImplied =
              range != null
                  ? selection.listFollowedRanges(routes, task, range).stream()
                      .allMatch(part -> (offset > 0 ? verifiable : frontier).covers(task, part))
                  : isChanged(task.groupId())
                      && (offset == 0
                          || (routes.isDeleted(task) && !deletedRanges.containsKey(task)));
          if (!isImplied) {
            kept.put(task, offset);
          }
        });
    if (kept.isEmpty() && !offsets.isEmpty()) {
      // A reader of some partitions may have begun none, and an empty cursor would start anew.
      TaskId first = Collections.min(offsets.keySet());
      kept.put(first, getOffset(first));
    }
    return new ReadPositions(
        routes,
        sinkName,
        kept,
        frontier.retainTasks(task -> kept.containsKey(task) || !offsets.containsKey(task)));
  }

  /** Returns the cursor of compacted positions. */
  Cursor toCursor(Map<TaskId, Integer> historyIds, PartitionSelection selection) {
    Set<Integer> changedGroupIds = new HashSet<>();
    // The start cursor may know changes that the routes do not show yet.
    frontier.getRanges().keySet().stream()
        .filter(
            task ->
                !routes.hasLayout(task.groupId())
                    || isChanged(task.groupId())
                    || task.partition() >= routes.countTasks(task.groupId()))
        .forEach(task -> changedGroupIds.add(task.groupId()));
    Frontier changed =
        frontier.retainTasks(
            task -> changedGroupIds.contains(task.groupId()) && offsets.containsKey(task));
    Map<TaskId, Integer> ids = new HashMap<>(historyIds);
    ids.keySet().retainAll(offsets.keySet());
    return new Cursor(
        routes.getClusterId(),
        routes.getJobId(),
        sinkName,
        offsets,
        ids,
        selection.startGroupId(),
        selection.rangeGroupId(),
        selection.firstGroupId(),
        selection.describeRanges(changed));
  }

  /** Returns whether a partition of the generation has split or merged. */
  boolean isChanged(int groupId) {
    return routes.hasLayout(groupId) && routes.getRangeMap(groupId).version() > 0;
  }
}
