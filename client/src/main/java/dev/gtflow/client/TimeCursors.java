package dev.gtflow.client;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Finds cursors by commit time. Main loop only. */
public final class TimeCursors {
  private TimeCursors() {}

  /** Returns a cursor before every record that was committed at or after {@code time}. */
  public static CompletableFuture<Cursor> findCursor(
      RouteWatcher routes, String sinkName, Instant time) {
    JobEndpoints.Endpoint sink = routes.getSink(sinkName);

    ReadPositions positions = new ReadPositions(routes, sinkName, Optional.empty());
    positions.startAtOldestRecords(sink);
    Map<TaskId, Long> offsets = positions.offsets;
    NavigableMap<TaskId, HashRange> ranges = new TreeMap<>();
    sink.generations()
        .forEach(generation -> ranges.putAll(routes.collectReadableRanges(generation.groupId())));
    return TaskCall.startAllStored(
            routes,
            List.copyOf(ranges.keySet()),
            task -> new FindOffset(task, sinkName, time.toEpochMilli()),
            FindOffset.Response.class)
        .thenCompose(
            responses -> {
              responses.forEach((task, response) -> offsets.put(task, response.offset()));
              // A cursor that has passed a record must have finished all partitions before it.
              int lastGroupId = 0;
              for (TaskId task : listStartedTasks(offsets, responses.keySet())) {
                positions.beginTask(task, requireNonNull(ranges.get(task)));
                lastGroupId = task.groupId();
              }
              return probePartitions(
                  routes, sinkName, listFinishedTasks(positions, ranges, lastGroupId), offsets);
            })
        .thenCompose(
            ends -> {
              ends.forEach((task, end) -> offsets.put(task, end.endOffset()));
              // Only a partition with a range is compacted.
              ends.keySet()
                  .forEach(task -> positions.beginTask(task, requireNonNull(ranges.get(task))));
              return probePartitions(
                  routes, sinkName, listStartedTasks(offsets, ranges.keySet()), offsets);
            })
        .thenApply(
            probes -> {
              Map<TaskId, Integer> historyIds = collectHistoryIds(probes);
              return positions
                  .compact(historyIds::containsKey, PartitionSelection.ALL)
                  .toCursor(historyIds, PartitionSelection.ALL);
            });
  }

  private static List<TaskId> listFinishedTasks(
      ReadPositions positions, Map<TaskId, HashRange> ranges, int lastGroupId) {
    return ranges.entrySet().stream()
        .filter(
            entry ->
                entry.getKey().groupId() < lastGroupId
                    || positions.frontier.hasPassed(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .toList();
  }

  private static List<TaskId> listStartedTasks(Map<TaskId, Long> offsets, Set<TaskId> tasks) {
    return tasks.stream().filter(task -> offsets.getOrDefault(task, 0L) > 0).toList();
  }

  private static CompletableFuture<Map<TaskId, ReadRequest.Response>> probePartitions(
      RouteWatcher routes, String sinkName, List<TaskId> tasks, Map<TaskId, Long> offsets) {
    return TaskCall.startAllStored(
        routes,
        tasks,
        task ->
            ReadRequest.createProbe(
                task, sinkName, offsets.getOrDefault(task, 0L), Optional.empty()),
        ReadRequest.Response.class);
  }

  private static Map<TaskId, Integer> collectHistoryIds(Map<TaskId, ReadRequest.Response> probes) {
    Map<TaskId, Integer> ids = new TreeMap<>();
    probes.forEach(
        (task, probe) ->
            probe.history().stream().findFirst().ifPresent(run -> ids.put(task, run.historyId())));
    return ids;
  }
}
