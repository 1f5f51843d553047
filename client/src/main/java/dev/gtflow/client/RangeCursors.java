package dev.gtflow.client;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.DeletedRange;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Restricts and joins the cursors of hash ranges. Main loop only. */
public final class RangeCursors {
  private RangeCursors() {}

  /** Omits the positions of partitions outside the cursor's hash range. */
  public static Cursor restrictCursor(RouteWatcher routes, Cursor cursor) {
    return combineCursors(collectRanges(routes, cursor.sinkName()), List.of(cursor)).orElse(cursor);
  }

  /**
   * Returns one cursor for two adjacent ranges, if both have the same position in every partition
   * that has hashes of both.
   */
  public static Optional<Cursor> joinCursors(RouteWatcher routes, Cursor low, Cursor high) {
    long boundary = low.ranges().hashRange().end();
    if (boundary != high.ranges().hashRange().start()
        || low.clusterId() != high.clusterId()
        || Stream.of(low, high).anyMatch(cursor -> cursor.jobId() != routes.getJobId())) {
      return Optional.empty();
    }
    Map<TaskId, HashRange> ranges = collectRanges(routes, low.sinkName());
    ranges.putAll(low.ranges().frontier());
    ranges.putAll(high.ranges().frontier());
    boolean areRangesKnown =
        Stream.of(low, high)
            .flatMap(cursor -> cursor.offsets().keySet().stream())
            .allMatch(task -> ranges.containsKey(task) || routes.isDeleted(task));
    Frontier lowFrontier = new Frontier(low.ranges().frontier());
    Frontier highFrontier = new Frontier(high.ranges().frontier());
    for (Map.Entry<TaskId, HashRange> entry : ranges.entrySet()) {
      TaskId task = entry.getKey();
      HashRange range = entry.getValue();
      boolean isPassed = lowFrontier.hasPassed(task, range);
      boolean isEqual =
          isPassed == highFrontier.hasPassed(task, range)
              && (isPassed
                  || (lowFrontier.hasBegun(task) == highFrontier.hasBegun(task)
                      && low.offsets()
                          .getOrDefault(task, 0L)
                          .equals(high.offsets().getOrDefault(task, 0L))));
      if (range.start() < boundary && boundary < range.end() && !isEqual) {
        return Optional.empty();
      }
    }
    return areRangesKnown ? combineCursors(ranges, List.of(low, high)) : Optional.empty();
  }

  /** Returns the ranges of a sink's partitions, including deleted ones that the metadata lists. */
  static Map<TaskId, HashRange> collectRanges(RouteWatcher routes, String sinkName) {
    Map<TaskId, HashRange> ranges = new TreeMap<>();
    routes
        .getSink(sinkName)
        .generations()
        .forEach(generation -> ranges.putAll(routes.collectReadableRanges(generation.groupId())));
    collectDeletedRanges(routes, sinkName)
        .forEach((task, deleted) -> ranges.put(task, deleted.range()));
    return ranges;
  }

  static Map<TaskId, DeletedRange> collectDeletedRanges(RouteWatcher routes, String sinkName) {
    ReadPositions positions = new ReadPositions(routes, sinkName, Optional.empty());
    Map<TaskId, DeletedRange> ranges = new HashMap<>();
    routes
        .getSink(sinkName)
        .generations()
        .forEach(generation -> ranges.putAll(positions.collectDeletedRanges(generation.groupId())));
    return ranges;
  }

  /** Returns empty if no position remains, since such a cursor would start anew. */
  private static Optional<Cursor> combineCursors(
      Map<TaskId, HashRange> ranges, List<Cursor> parts) {
    Map<TaskId, Long> offsets = new HashMap<>();
    Map<TaskId, Integer> historyIds = new HashMap<>();
    Map<TaskId, HashRange> frontier = new HashMap<>();
    for (Cursor part : parts) {
      part.offsets()
          .forEach(
              (task, offset) -> {
                HashRange begun = part.ranges().frontier().get(task);
                HashRange range = begun != null ? begun : ranges.getOrDefault(task, HashRange.FULL);
                if (range.overlaps(part.ranges().hashRange())
                    && offset >= offsets.getOrDefault(task, ReadRequest.EARLIEST)) {
                  offsets.put(task, offset);
                  Optional.ofNullable(part.historyIds().get(task))
                      .ifPresent(id -> historyIds.put(task, id));
                  Optional.ofNullable(begun).ifPresent(unused -> frontier.put(task, range));
                }
              });
    }
    Cursor first = parts.get(0);
    HashRange range =
        new HashRange(
            first.ranges().hashRange().start(),
            parts.get(parts.size() - 1).ranges().hashRange().end());
    return offsets.isEmpty()
        ? Optional.empty()
        : Optional.of(
            new Cursor(
                first.clusterId(),
                first.jobId(),
                first.sinkName(),
                offsets,
                historyIds,
                0,
                Cursor.ALL_GROUPS,
                0,
                PartitionSelection.ofRange(range).describeRanges(new Frontier(frontier))));
  }
}
