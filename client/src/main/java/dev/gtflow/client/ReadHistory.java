package dev.gtflow.client;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.HistoryRun;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Collections;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Identifies the history that a reader has seen, so that it never continues in another one. */
final class ReadHistory {
  private final Map<TaskId, NavigableMap<Long, Integer>> historyIdsByFirstOffset = new HashMap<>();
  private final Map<TaskId, Long> startOffsets;
  private final int lastReadGroupId;
  private final boolean hasStartFrontier;

  ReadHistory(Optional<Cursor> start) {
    startOffsets = start.map(Cursor::offsets).orElse(Map.of());
    hasStartFrontier = start.filter(cursor -> !cursor.ranges().frontier().isEmpty()).isPresent();
    Map<TaskId, Integer> startIds = start.map(Cursor::historyIds).orElse(Map.of());
    // An offset without an id may be the oldest stored one of a partition that is still unread.
    lastReadGroupId =
        streamReadTasks().filter(startIds::containsKey).mapToInt(TaskId::groupId).max().orElse(-1);
    startIds.forEach(
        (task, id) -> addRun(task, new HistoryRun(startOffsets.getOrDefault(task, 0L) - 1, id)));
  }

  /** Returns the id of the record before {@code offset}. */
  Optional<Integer> findHistoryId(TaskId task, long offset) {
    return Optional.ofNullable(historyIdsByFirstOffset.get(task))
        .filter(ids -> offset > 0)
        .map(ids -> ids.floorEntry(offset - 1))
        .map(Map.Entry::getValue);
  }

  /** Returns the ids of the fetched records from {@code offset} on, by first offset. */
  NavigableMap<Long, Integer> copyRuns(TaskId task, long offset) {
    NavigableMap<Long, Integer> ids = requireNonNull(historyIdsByFirstOffset.get(task));
    return new TreeMap<>(ids.tailMap(requireNonNull(ids.floorKey(offset))));
  }

  /** Returns the offset before which the fetched records are from release 0.1.0 or earlier. */
  long findLegacyEndOffset(TaskId task) {
    return historyIdsByFirstOffset
        .getOrDefault(task, Collections.emptyNavigableMap())
        .entrySet()
        .stream()
        .filter(run -> run.getValue() != HistoryRun.INITIAL_HISTORY_ID)
        .map(Map.Entry::getKey)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  Map<TaskId, Integer> collectHistoryIds(Map<TaskId, Long> offsets) {
    Map<TaskId, Integer> ids = new HashMap<>();
    offsets.forEach(
        (task, offset) -> findHistoryId(task, offset).ifPresent(id -> ids.put(task, id)));
    return ids;
  }

  /** Refuses partitions that the sink never had. Routes may lag, so newer ones are accepted. */
  void checkPartitions(RouteWatcher routes, JobEndpoints.Endpoint sink) {
    int currentGroupId = sink.getCurrentGeneration().groupId();
    streamReadTasks()
        .filter(
            task ->
                task.groupId() < currentGroupId
                    || (task.groupId() == currentGroupId && !hasStartFrontier))
        .filter(
            task ->
                !sink.hasGroup(task.groupId())
                    || task.partition() >= routes.getLayout(task.groupId()).nextPartition())
        .findAny()
        .ifPresent(
            task -> {
              throw createLostGenerationError();
            });
  }

  /** Throws if a partition that the start cursor had finished has grown since. */
  void addResponse(TaskId task, ReadRequest.Response response) {
    long startOffset = startOffsets.getOrDefault(task, 0L);
    if (task.groupId() < lastReadGroupId
        && startOffset >= 0
        && response.endOffset() > startOffset) {
      throw createLostGenerationError();
    }
    response.history().forEach(run -> addRun(task, run));
  }

  /** Throws unless a partition that a cursor has passed ends by {@code offset}. */
  static void requireEnded(ReadRequest.Response response, long offset) {
    if (!response.isFinal() || response.endOffset() > offset) {
      throw createLostGenerationError();
    }
  }

  void retainTasks(Set<TaskId> tasks) {
    historyIdsByFirstOffset.keySet().retainAll(tasks);
  }

  private Stream<TaskId> streamReadTasks() {
    return startOffsets.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .map(Map.Entry::getKey);
  }

  private void addRun(TaskId task, HistoryRun run) {
    historyIdsByFirstOffset
        .computeIfAbsent(task, key -> new TreeMap<>())
        .put(run.firstOffset(), run.historyId());
  }

  static RequestException createLostGenerationError() {
    return new RequestException(
        ReadRequest.INVALID_CURSOR,
        "the cursor has passed a repartitioning that this job has not had; were the data directories restored from older copies?");
  }
}
