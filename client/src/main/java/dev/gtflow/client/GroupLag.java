package dev.gtflow.client;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.group.GroupSlice;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.group.ListGroups;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Compares the cursors of reader groups with their sinks. Main loop only. */
public final class GroupLag {
  /** The position of a slice in a partition that it has not finished, and its share of that. */
  private record Position(TaskId task, long offset, double share) {}

  private GroupLag() {}

  /**
   * Returns the summaries in the order of {@code groups}. Completing {@code end} stops the calls.
   */
  public static CompletableFuture<List<GroupSummary>> measureGroups(
      RouteWatcher routes, List<ListGroups.Group> groups, CompletableFuture<?> end) {
    List<CompletableFuture<List<GroupSummary>>> sinks =
        groups.stream()
            .collect(
                Collectors.groupingBy(
                    group -> group.id().sinkName(), LinkedHashMap::new, Collectors.toList()))
            .entrySet()
            .stream()
            .map(sink -> measureSink(routes, sink.getKey(), sink.getValue(), end))
            .toList();
    return CompletableFuture.allOf(sinks.toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> sinks.stream().flatMap(sink -> sink.join().stream()).toList());
  }

  private static CompletableFuture<List<GroupSummary>> measureSink(
      RouteWatcher routes,
      String sinkName,
      List<ListGroups.Group> groups,
      CompletableFuture<?> end) {
    Map<TaskId, HashRange> ranges = RangeCursors.collectRanges(routes, sinkName);
    Map<ListGroups.Group, List<Position>> positions = new LinkedHashMap<>();
    groups.forEach(
        group ->
            positions.put(
                group,
                group.slices().stream()
                    .flatMap(slice -> listPositions(routes, ranges, slice).stream())
                    .toList()));
    List<TaskId> tasks =
        positions.values().stream().flatMap(List::stream).map(Position::task).distinct().toList();
    CompletableFuture<Map<TaskId, ReadRequest.Response>> ends =
        TaskCall.startAllStored(
            routes,
            tasks,
            task -> ReadRequest.createProbe(task, sinkName, ReadRequest.EARLIEST, Optional.empty()),
            ReadRequest.Response.class);
    CompletableFuture<Map<TaskId, FindOffset.Response>> starts =
        TaskCall.startAllStored(
            routes,
            tasks,
            task -> new FindOffset(task, sinkName, FindOffset.DELETED_END),
            FindOffset.Response.class);
    Futures.onCompletion(
        end, (unused, cause) -> Stream.of(ends, starts).forEach(calls -> calls.cancel(false)));
    return ends.thenCombine(
        starts,
        (probes, deletions) -> {
          Map<TaskId, Long> startOffsets = new HashMap<>();
          RangeCursors.collectDeletedRanges(routes, sinkName)
              .forEach((task, deleted) -> startOffsets.put(task, deleted.endOffset()));
          deletions.forEach((task, response) -> startOffsets.put(task, response.offset()));
          return positions.entrySet().stream()
              .map(entry -> summarizeGroup(entry.getKey(), entry.getValue(), startOffsets, probes))
              .toList();
        });
  }

  private static List<Position> listPositions(
      RouteWatcher routes, Map<TaskId, HashRange> ranges, GroupSlice slice) {
    SlicePosition position = SlicePosition.parse(slice, routes.getJobId());
    List<Position> positions = new ArrayList<>();
    ranges.forEach(
        (task, range) ->
            range
                .intersect(slice.range())
                .filter(part -> !position.hasFinished(task, range))
                .map(
                    part ->
                        (double) (part.end() - part.start())
                            / (double) (range.end() - range.start()))
                .ifPresent(
                    share -> positions.add(new Position(task, position.getOffset(task), share))));
    return positions;
  }

  private static GroupSummary summarizeGroup(
      ListGroups.Group group,
      List<Position> positions,
      Map<TaskId, Long> startOffsets,
      Map<TaskId, ReadRequest.Response> probes) {
    double lag = 0;
    boolean isTrimmed = false;
    for (Position position : positions) {
      long startOffset = startOffsets.getOrDefault(position.task, 0L);
      ReadRequest.Response probe = probes.get(position.task);
      isTrimmed |= position.offset != ReadRequest.EARLIEST && position.offset < startOffset;
      if (probe != null) {
        lag +=
            position.share
                * (double) Math.max(0, probe.endOffset() - Math.max(startOffset, position.offset));
      }
    }
    return new GroupSummary(
        group.id().sinkName(),
        group.id().name(),
        group.memberCount(),
        lag > 0 ? Math.max(1, Math.round(lag)) : 0,
        isTrimmed);
  }
}
