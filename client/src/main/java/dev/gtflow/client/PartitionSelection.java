package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * The keys that a reader reads: a hash range, or partition numbers, which index the hash ranges
 * that the sink had when the reader began, or its least ones if they follow the load. See
 * journal/range-cursors.md.
 *
 * @param numbers empty for all partitions
 * @param startGroupId see {@link Cursor#startGroupId}
 * @param rangeGroupId see {@link Cursor#rangeGroupId}
 * @param firstGroupId see {@link Cursor#firstGroupId}
 * @param numberedRanges see {@link CursorRanges#numberedRanges}
 * @param hashRange see {@link CursorRanges#hashRange}
 * @param acceptsDisorder see {@link CursorRanges#acceptsDisorder}
 */
record PartitionSelection(
    Set<Integer> numbers,
    int startGroupId,
    int rangeGroupId,
    int firstGroupId,
    List<RangeMap.Entry> numberedRanges,
    HashRange hashRange,
    boolean acceptsDisorder) {
  static final PartitionSelection ALL = ofRange(HashRange.FULL);

  static PartitionSelection ofRange(HashRange range) {
    return new PartitionSelection(Set.of(), 0, Cursor.ALL_GROUPS, 0, List.of(), range, false);
  }

  /** Returns the selection of the reader that wrote {@code cursor}, as far as that records it. */
  static PartitionSelection of(Cursor cursor) {
    CursorRanges ranges = cursor.ranges();
    return new PartitionSelection(
        Set.copyOf(ranges.numbers()),
        cursor.startGroupId(),
        cursor.rangeGroupId(),
        cursor.firstGroupId(),
        ranges.numberedRanges(),
        ranges.hashRange(),
        ranges.acceptsDisorder());
  }

  /** Returns the selection of a reader that continues at {@code cursor}, or else begins now. */
  static PartitionSelection create(
      RouteWatcher routes, ReaderOptions options, JobEndpoints.Endpoint sink) {
    Set<Integer> numbers = options.partitions();
    Cursor start = options.cursor().filter(saved -> !saved.offsets().isEmpty()).orElse(null);
    if (start != null && !start.ranges().hashRange().containsRange(options.hashRange())) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for the hashes %s of sink \"%s\", not %s"
              .formatted(start.ranges().hashRange(), sink.name(), options.hashRange()));
    }
    if (start == null || isOfWholeSink(start, numbers)) {
      int groupId = sink.getCurrentGeneration().groupId();
      return numbers.isEmpty()
          ? ofRange(options.hashRange())
          : new PartitionSelection(
              numbers,
              groupId,
              groupId,
              0,
              listChangedRanges(routes, groupId),
              HashRange.FULL,
              false);
    }
    PartitionSelection saved = of(start);
    if (start.rangeGroupId() != Cursor.NO_GROUP && !saved.numbers.equals(numbers)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for the partitions %s of sink \"%s\"; select the same ones"
              .formatted(start.ranges().numbers(), sink.name()));
    }
    if (start.rangeGroupId() != Cursor.NO_GROUP) {
      return saved;
    }
    // The numbers of an earlier release's reader denote ranges from before the first split.
    int groupId = findLastGroupId(start);
    return new PartitionSelection(
        numbers, start.startGroupId(), groupId, groupId, List.of(), HashRange.FULL, false);
  }

  /** An unmarked cursor is a reader's own unless it has passed records of other partitions. */
  private static boolean isOfWholeSink(Cursor cursor, Set<Integer> numbers) {
    if (cursor.rangeGroupId() != Cursor.NO_GROUP) {
      return cursor.rangeGroupId() == Cursor.ALL_GROUPS;
    }
    int groupId = findLastGroupId(cursor);
    return numbers.isEmpty()
        || cursor.historyIds().keySet().stream()
            .anyMatch(
                task ->
                    task.groupId() == groupId
                        && !numbers.contains(task.partition())
                        && cursor.offsets().getOrDefault(task, 0L) > 0);
  }

  private static int findLastGroupId(Cursor cursor) {
    return Math.max(cursor.startGroupId(), Collections.max(cursor.offsets().keySet()).groupId());
  }

  /** Throws unless the sink had each number when the reader began. Routes may lag behind that. */
  void checkNumbers(RouteWatcher routes, JobEndpoints.Endpoint sink) {
    if (!sink.hasGroup(rangeGroupId)) {
      return;
    }
    int partitionCount =
        sink.generations().stream()
            .map(JobEndpoints.Generation::groupId)
            .filter(groupId -> groupId >= startGroupId && groupId <= rangeGroupId)
            .mapToInt(groupId -> listNumberedRanges(routes, groupId).size())
            .max()
            .orElseThrow();
    if (numbers.stream().anyMatch(number -> number < 0 || number >= partitionCount)) {
      int currentGroupId = sink.getCurrentGeneration().groupId();
      throw new RequestException(
          ReadRequest.UNKNOWN_SINK,
          "sink \"%s\" %s the partitions 0 to %d, not %s"
              .formatted(
                  sink.name(),
                  rangeGroupId == currentGroupId
                          && partitionCount
                              == routes
                                  .getEndpoints()
                                  .automaticCounts()
                                  .getOrDefault(currentGroupId, routes.countTasks(currentGroupId))
                      ? "has"
                      : "had, when this reader began,",
                  partitionCount - 1,
                  numbers));
    }
  }

  /** Returns the hashes to read in one generation. */
  KeySelection selectKeys(RouteWatcher routes, JobEndpoints.Endpoint sink, int groupId) {
    KeySelection keys = KeySelection.createEmpty();
    if (numbers.isEmpty()) {
      keys.selectedHashes().updateValues(hashRange, unused -> true);
      return keys;
    }
    int numberedGroupId = groupId < firstGroupId ? groupId : rangeGroupId;
    if (!sink.hasGroup(numberedGroupId)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor names task group %d, which sink \"%s\" does not have"
              .formatted(rangeGroupId, sink.name()));
    }
    List<RangeMap.Entry> entries = listNumberedRanges(routes, numberedGroupId);
    for (int index = 0; index < entries.size(); index++) {
      RangeMap.Entry entry = entries.get(index);
      boolean isSelected = numbers.contains(selectNumber(routes, sink, numberedGroupId, index));
      keys.selectedHashes().updateValues(entry.range(), unused -> isSelected);
      if (groupId >= rangeGroupId) {
        keys.startPartitions()
            .updateValues(
                entry.range(), unused -> groupId == rangeGroupId ? entry.partition() : -1);
      }
    }
    return keys;
  }

  /** Returns the parts of a partition's range in which the reader will read its successors. */
  List<HashRange> listFollowedRanges(RouteWatcher routes, TaskId task, HashRange range) {
    if (numbers.isEmpty() || task.groupId() < firstGroupId || !routes.hasLayout(rangeGroupId)) {
      return range.intersect(hashRange).stream().toList();
    }
    List<RangeMap.Entry> entries = listNumberedRanges(routes, rangeGroupId);
    return numbers.stream()
        .filter(number -> number >= 0 && number < entries.size())
        .flatMap(number -> entries.get(number).range().intersect(range).stream())
        .toList();
  }

  /** Returns the error that stops a reader before records that it would have to share. */
  RequestException createMixedKeysError(TaskId task, Cursor acceptingCursor) {
    return new RequestException(
        ReadRequest.PARTITIONS_CHANGED,
        ("partition %d of sink \"%s\" mixes the keys of the partitions %s with others, and has records without a"
                + " stored key. Only a reader group (--group) keeps their order. To give them all to the reader of"
                + " that partition's first hash, in no order with other readers' records, continue from the cursor %s")
            .formatted(
                task.partition(),
                acceptingCursor.sinkName(),
                new TreeSet<>(numbers),
                acceptingCursor.encode()));
  }

  PartitionSelection acceptDisorder() {
    return new PartitionSelection(
        numbers, startGroupId, rangeGroupId, firstGroupId, numberedRanges, hashRange, true);
  }

  CursorRanges describeRanges(Frontier frontier) {
    return new CursorRanges(
        frontier.getRanges(),
        numbers.stream().sorted().toList(),
        numberedRanges,
        hashRange,
        acceptsDisorder);
  }

  private static List<RangeMap.Entry> listChangedRanges(RouteWatcher routes, int groupId) {
    RangeMap map = routes.getRangeMap(groupId);
    // Readers that begin at different times must agree, and nobody tells them of automatic changes.
    Integer leastCount = routes.getEndpoints().automaticCounts().get(groupId);
    return (leastCount == null ? map : RangeMap.createEqual(leastCount))
        .entries().stream()
            .filter(entry -> map.version() > 0)
            .map(
                entry ->
                    new RangeMap.Entry(
                        Collections.max(map.listOverlaps(entry.range())), entry.range(), List.of()))
            .toList();
  }

  /** The numbers of an earlier generation index its last ranges. */
  private List<RangeMap.Entry> listNumberedRanges(RouteWatcher routes, int groupId) {
    if (groupId != rangeGroupId) {
      return routes.getRangeMap(groupId).entries();
    }
    return numberedRanges.isEmpty()
        ? RangeMap.createEqual(routes.getLayout(groupId).initialPartitionCount()).entries()
        : numberedRanges;
  }

  /**
   * An earlier release gave each partition that was removed before the reader began to one number.
   */
  private int selectNumber(
      RouteWatcher routes, JobEndpoints.Endpoint sink, int groupId, int index) {
    int number = index;
    for (JobEndpoints.Generation generation : sink.generations()) {
      if (generation.groupId() > groupId && generation.groupId() <= startGroupId) {
        number %= listNumberedRanges(routes, generation.groupId()).size();
      }
    }
    return number;
  }
}
