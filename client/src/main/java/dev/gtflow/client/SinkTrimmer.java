package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.read.TrimRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Deletes the records before a cursor, parents before children, so that each key loses only its
 * oldest records. Main loop only.
 */
public record SinkTrimmer(RouteWatcher routes, String sinkName, Cursor cursor) {
  /** Error code: the cursor has not passed all stored records of an earlier partition. */
  public static final String OLDER_RECORDS_REMAIN = "older_records_remain";

  public CompletableFuture<?> trimRecords() {
    Optional<CompletableFuture<Cursor>> translation =
        RestoredCursors.startTranslation(routes, sinkName, cursor);
    if (translation.isPresent()) {
      return translation
          .get()
          .thenCompose(translated -> new SinkTrimmer(routes, sinkName, translated).trimRecords());
    }
    cursor.checkSink(routes.getClusterId(), routes.getJobId(), routes.getSink(sinkName).name());
    JobEndpoints.Endpoint sink = routes.getSink(sinkName);
    Set<TaskId> unknownTasks = new TreeSet<>(cursor.offsets().keySet());
    unknownTasks.removeIf(
        task -> cursor.offsets().getOrDefault(task, 0L) <= 0 || routes.isDeleted(task));
    // The readable partitions that may still have records once the steps so far have run.
    NavigableMap<TaskId, HashRange> nonEmptyRanges = new TreeMap<>();
    CompletableFuture<?> trim = CompletableFuture.completedFuture(null);
    for (JobEndpoints.Generation generation : sink.generations()) {
      NavigableMap<TaskId, HashRange> ranges = routes.collectReadableRanges(generation.groupId());
      unknownTasks.removeAll(ranges.keySet());
      nonEmptyRanges.putAll(ranges);
      Set<TaskId> finishedTasks = collectFinishedTasks(sink, generation.groupId(), ranges);
      for (Map<TaskId, HashRange> step : planSteps(ranges, finishedTasks)) {
        Frontier trimmed = new Frontier(step);
        List<TaskId> predecessors =
            nonEmptyRanges.entrySet().stream()
                .filter(
                    entry ->
                        entry.getKey().groupId() < generation.groupId()
                            || trimmed.hasPassed(entry.getKey(), entry.getValue()))
                .map(Map.Entry::getKey)
                .toList();
        predecessors.forEach(nonEmptyRanges::remove);
        step.keySet().stream().filter(finishedTasks::contains).forEach(nonEmptyRanges::remove);
        trim =
            trim.thenCompose(unused -> requireEmpty(predecessors))
                .thenCompose(unused -> trimPartitions(List.copyOf(step.keySet())));
      }
    }
    if (unknownTasks.isEmpty()) {
      return trim;
    }
    // The routes may lag behind the cursor. Nothing is trimmed out of order before they show it.
    long revisionSum = sumRevisions();
    routes.refreshRoutes();
    return trim.thenCompose(unused -> routes.whenSatisfied(() -> sumRevisions() != revisionSum))
        .thenCompose(unused -> trimRecords());
  }

  private long sumRevisions() {
    try {
      return routes.getSink(sinkName).generations().stream()
          .mapToLong(generation -> 1 + routes.getLayout(generation.groupId()).revision())
          .sum();
    } catch (RequestException e) {
      // The job or the sink is gone, which the next attempt reports.
      return 0;
    }
  }

  /** Returns the partitions that the cursor has finished, and for which it holds no offset. */
  private Set<TaskId> collectFinishedTasks(
      JobEndpoints.Endpoint sink, int groupId, Map<TaskId, HashRange> ranges) {
    Frontier frontier = new Frontier(cursor.ranges().frontier());
    PartitionSelection.Ownership ownership =
        PartitionSelection.of(cursor).createOwnership(routes, sink, groupId);
    return ranges.entrySet().stream()
        .filter(
            entry ->
                ownership.isOwner(entry.getValue())
                    && frontier.hasPassed(entry.getKey(), entry.getValue()))
        .map(Map.Entry::getKey)
        .filter(task -> !cursor.offsets().containsKey(task))
        .collect(Collectors.toSet());
  }

  /** Groups the partitions to trim so that each follows those before it that share a hash. */
  private List<Map<TaskId, HashRange>> planSteps(
      NavigableMap<TaskId, HashRange> ranges, Set<TaskId> finishedTasks) {
    List<Map<TaskId, HashRange>> steps = new ArrayList<>();
    RangeTable<Integer> nextSteps = new RangeTable<>(0);
    ranges.forEach(
        (task, range) -> {
          if (finishedTasks.contains(task) || cursor.offsets().getOrDefault(task, 0L) > 0) {
            int index =
                nextSteps.listPieces(range).stream()
                    .mapToInt(RangeTable.Piece::value)
                    .max()
                    .orElseThrow();
            nextSteps.updateValues(range, unused -> index + 1);
            if (index == steps.size()) {
              steps.add(new TreeMap<>());
            }
            steps.get(index).put(task, range);
          }
        });
    return steps;
  }

  private CompletableFuture<?> trimPartitions(List<TaskId> tasks) {
    return TaskCall.startAllStored(
        routes,
        tasks,
        task ->
            new TrimRequest(
                task,
                sinkName,
                cursor.offsets().getOrDefault(task, TrimRequest.FINAL_END),
                Optional.ofNullable(cursor.historyIds().get(task))),
        TrimRequest.Response.class);
  }

  private CompletableFuture<Void> requireEmpty(List<TaskId> predecessors) {
    return TaskCall.startAllStored(
            routes,
            predecessors,
            task ->
                new ReadRequest(
                    task, sinkName, ReadRequest.EARLIEST, Optional.empty(), 1, false, 0, true),
            ReadRequest.Response.class)
        .thenAccept(
            responses -> {
              List<Integer> partitions =
                  responses.entrySet().stream()
                      .filter(response -> !response.getValue().chunks().isEmpty())
                      .map(response -> response.getKey().partition())
                      .distinct()
                      .toList();
              if (!partitions.isEmpty()) {
                throw new RequestException(
                    OLDER_RECORDS_REMAIN,
                    ("sink \"%s\" was trimmed only up to a repartitioning, because the partitions %s from before it"
                            + " hold older records of the same keys; trim with their readers' cursors, then repeat this trim")
                        .formatted(sinkName, partitions));
              }
            });
  }
}
