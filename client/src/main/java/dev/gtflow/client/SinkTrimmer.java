package dev.gtflow.client;

import static java.util.Objects.requireNonNull;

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
import java.util.Comparator;
import java.util.HashMap;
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
 * Deletes the records that cursors have passed, parents before children, so that each key loses
 * only its oldest records. Where readers share a partition, their cursors must cover all its
 * hashes, and the earliest counts. Main loop only.
 */
public record SinkTrimmer(RouteWatcher routes, String sinkName, List<Cursor> cursors) {
  /** Error code: the cursor has not passed all stored records of an earlier partition. */
  public static final String OLDER_RECORDS_REMAIN = "older_records_remain";

  /** The records of a partition before {@code offset}. */
  private record Prefix(long offset, Optional<Integer> historyId) {}

  public SinkTrimmer(RouteWatcher routes, String sinkName, Cursor cursor) {
    this(routes, sinkName, List.of(cursor));
  }

  public CompletableFuture<?> trimRecords() {
    for (Cursor cursor : cursors) {
      Optional<CompletableFuture<Cursor>> translation =
          RestoredCursors.startTranslation(routes, sinkName, cursor);
      if (translation.isPresent()) {
        return translation
            .get()
            .thenApply(
                translated ->
                    cursors.stream().map(each -> each.equals(cursor) ? translated : each).toList())
            .thenCompose(translated -> new SinkTrimmer(routes, sinkName, translated).trimRecords());
      }
      cursor.checkSink(routes.getClusterId(), routes.getJobId(), routes.getSink(sinkName).name());
    }
    JobEndpoints.Endpoint sink = routes.getSink(sinkName);
    Set<TaskId> unknownTasks =
        cursors.stream()
            .flatMap(cursor -> cursor.offsets().entrySet().stream())
            .filter(position -> position.getValue() > 0 && !routes.isDeleted(position.getKey()))
            .map(Map.Entry::getKey)
            .collect(Collectors.toCollection(TreeSet::new));
    // The readable partitions that may still have records once the steps so far have run.
    NavigableMap<TaskId, HashRange> nonEmptyRanges = new TreeMap<>();
    CompletableFuture<?> trim = CompletableFuture.completedFuture(null);
    for (JobEndpoints.Generation generation : sink.generations()) {
      NavigableMap<TaskId, HashRange> ranges = routes.collectReadableRanges(generation.groupId());
      unknownTasks.removeAll(ranges.keySet());
      nonEmptyRanges.putAll(ranges);
      Map<TaskId, Prefix> prefixes = collectPassedPrefixes(sink, generation.groupId(), ranges);
      for (Map<TaskId, HashRange> step : planSteps(ranges, prefixes.keySet())) {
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
        step.keySet().stream()
            .filter(task -> requireNonNull(prefixes.get(task)).offset() == TrimRequest.FINAL_END)
            .forEach(nonEmptyRanges::remove);
        trim =
            trim.thenCompose(unused -> requireEmpty(predecessors))
                .thenCompose(unused -> trimPartitions(List.copyOf(step.keySet()), prefixes));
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

  /** Returns the non-empty prefixes that the cursors have passed for every hash. */
  private Map<TaskId, Prefix> collectPassedPrefixes(
      JobEndpoints.Endpoint sink, int groupId, Map<TaskId, HashRange> ranges) {
    Map<TaskId, RangeTable<Prefix>> tables = new HashMap<>();
    for (Cursor cursor : cursors) {
      Frontier frontier = new Frontier(cursor.ranges().frontier());
      KeySelection keys = PartitionSelection.of(cursor).selectKeys(routes, sink, groupId);
      ranges.forEach(
          (task, range) -> {
            long impliedOffset = frontier.hasPassed(task, range) ? TrimRequest.FINAL_END : 0;
            Prefix prefix =
                new Prefix(
                    cursor.offsets().getOrDefault(task, impliedOffset),
                    Optional.ofNullable(cursor.historyIds().get(task)));
            RangeTable<Prefix> table =
                tables.computeIfAbsent(
                    task, unused -> new RangeTable<>(new Prefix(0, Optional.empty())));
            for (HashRange part : keys.listSelectedRanges(range)) {
              table.updateValues(part, known -> prefix.offset() > known.offset() ? prefix : known);
            }
          });
    }
    Map<TaskId, Prefix> prefixes = new HashMap<>();
    tables.forEach(
        (task, table) ->
            table.listPieces(requireNonNull(ranges.get(task))).stream()
                .map(RangeTable.Piece::value)
                .min(Comparator.comparingLong(Prefix::offset))
                .filter(prefix -> prefix.offset() > 0)
                .ifPresent(prefix -> prefixes.put(task, prefix)));
    return prefixes;
  }

  /** Groups the partitions to trim so that each follows those before it that share a hash. */
  private List<Map<TaskId, HashRange>> planSteps(
      NavigableMap<TaskId, HashRange> ranges, Set<TaskId> tasks) {
    List<Map<TaskId, HashRange>> steps = new ArrayList<>();
    RangeTable<Integer> nextSteps = new RangeTable<>(0);
    ranges.forEach(
        (task, range) -> {
          if (tasks.contains(task)) {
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

  private CompletableFuture<?> trimPartitions(List<TaskId> tasks, Map<TaskId, Prefix> prefixes) {
    return TaskCall.startAllStored(
        routes,
        tasks,
        task -> {
          Prefix prefix = requireNonNull(prefixes.get(task));
          return new TrimRequest(task, sinkName, prefix.offset(), prefix.historyId());
        },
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
                            + " hold older records of the same keys; repeat this trim with the cursors of all their readers")
                        .formatted(sinkName, partitions));
              }
            });
  }
}
