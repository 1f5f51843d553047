package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeTable;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The tasks that a reader of some partition numbers reads. The numbers index the hash ranges that
 * the sink had when the reader began, and each other task belongs to the reader of its first hash.
 * See journal/range-map.md.
 *
 * @param numbers empty for all partitions
 * @param startGroupId see {@link Cursor#startGroupId}
 * @param rangeGroupId see {@link Cursor#rangeGroupId}
 * @param firstGroupId see {@link Cursor#firstGroupId}
 * @param numberedRanges see {@link CursorRanges#numberedRanges}
 * @param acceptedHandoffs see {@link CursorRanges#acceptedHandoffs}
 */
record PartitionSelection(
    Set<Integer> numbers,
    int startGroupId,
    int rangeGroupId,
    int firstGroupId,
    List<RangeMap.Entry> numberedRanges,
    Map<TaskId, HashRange> acceptedHandoffs) {
  static final PartitionSelection ALL =
      new PartitionSelection(Set.of(), 0, Cursor.ALL_GROUPS, 0, List.of(), Map.of());

  /** Returns the selection of the reader that wrote {@code cursor}, as far as that records it. */
  static PartitionSelection of(Cursor cursor) {
    CursorRanges ranges = cursor.ranges();
    return new PartitionSelection(
        Set.copyOf(ranges.numbers()),
        cursor.startGroupId(),
        cursor.rangeGroupId(),
        cursor.firstGroupId(),
        ranges.numberedRanges(),
        ranges.acceptedHandoffs());
  }

  /** Returns the selection of a reader that continues at {@code cursor}, or else begins now. */
  static PartitionSelection create(
      RouteWatcher routes,
      Set<Integer> numbers,
      Optional<Cursor> cursor,
      JobEndpoints.Endpoint sink) {
    Cursor start = cursor.filter(saved -> !saved.offsets().isEmpty()).orElse(null);
    if (start == null || isOfWholeSink(start, numbers)) {
      int groupId = sink.getCurrentGeneration().groupId();
      return numbers.isEmpty()
          ? ALL
          : new PartitionSelection(
              numbers,
              findStartGroupId(routes, sink),
              groupId,
              0,
              listChangedRanges(routes, groupId),
              Map.of());
    }
    PartitionSelection saved = of(start);
    if (!saved.numbers.isEmpty() && !saved.numbers.equals(numbers)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor is for the partitions %s of sink \"%s\"; select the same ones"
              .formatted(start.ranges().numbers(), sink.name()));
    }
    // The numbers of an earlier release's reader denote ranges from before the first split.
    int rangeGroupId =
        start.rangeGroupId() == Cursor.NO_GROUP ? findLastGroupId(start) : start.rangeGroupId();
    return new PartitionSelection(
        numbers,
        start.startGroupId(),
        rangeGroupId,
        start.firstGroupId(),
        saved.numberedRanges,
        saved.acceptedHandoffs);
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

  /** Returns the {@link Cursor#startGroupId} of a reader that begins now. */
  private static int findStartGroupId(RouteWatcher routes, JobEndpoints.Endpoint sink) {
    List<Integer> counts =
        sink.generations().stream()
            .map(generation -> routes.countTasks(generation.groupId()))
            .toList();
    for (int index = 1; index < counts.size(); index++) {
      if (counts.get(index) < counts.get(index - 1)) {
        return sink.getCurrentGeneration().groupId();
      }
    }
    return 0;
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
                          && partitionCount == routes.countTasks(currentGroupId)
                      ? "has"
                      : "had, when this reader began,",
                  partitionCount - 1,
                  numbers));
    }
  }

  /** Returns the rules for the tasks of one generation. */
  Ownership createOwnership(RouteWatcher routes, JobEndpoints.Endpoint sink, int groupId) {
    if (numbers.isEmpty() || groupId < firstGroupId) {
      return new Ownership(
          new RangeTable<>(groupId >= firstGroupId), new RangeTable<>(Integer.MAX_VALUE));
    }
    if (groupId > rangeGroupId && !sink.hasGroup(rangeGroupId)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor names task group %d, which sink \"%s\" does not have"
              .formatted(rangeGroupId, sink.name()));
    }
    Ownership ownership =
        new Ownership(
            new RangeTable<>(false),
            new RangeTable<>(groupId < rangeGroupId ? Integer.MAX_VALUE : -1));
    List<RangeMap.Entry> entries = listNumberedRanges(routes, Math.min(groupId, rangeGroupId));
    for (int index = 0; index < entries.size(); index++) {
      RangeMap.Entry entry = entries.get(index);
      boolean isSelected = numbers.contains(selectNumber(routes, sink, groupId, index));
      ownership.selectedHashes.updateValues(entry.range(), unused -> isSelected);
      if (groupId == rangeGroupId) {
        ownership.startPartitions.updateValues(entry.range(), unused -> entry.partition());
      }
    }
    return ownership;
  }

  /**
   * Which tasks of one generation the reader reads.
   *
   * @param startPartitions those that had the hashes when the reader began
   */
  record Ownership(RangeTable<Boolean> selectedHashes, RangeTable<Integer> startPartitions) {
    boolean isOwner(HashRange range) {
      return selectedHashes.getValue((int) range.start());
    }

    /** Returns whether the task has selected keys, and was created after the reader began. */
    boolean isFollowed(TaskId task, HashRange range) {
      return selectedHashes.hasValue(range, isSelected -> isSelected)
          && task.partition() > startPartitions.getValue((int) range.start());
    }

    /** Returns whether such a task has other keys too. A sink record names no key to filter by. */
    boolean isMixed(TaskId task, HashRange range) {
      return isFollowed(task, range) && selectedHashes.hasValue(range, isSelected -> !isSelected);
    }
  }

  /** Throws if a later generation began with a mixed task, since its keys may be regrouped. */
  void checkGeneration(RouteWatcher routes, JobEndpoints.Endpoint sink, int groupId) {
    if (numbers.isEmpty() || groupId <= rangeGroupId) {
      return;
    }
    Ownership ownership = createOwnership(routes, sink, groupId);
    int partitionCount = routes.getLayout(groupId).initialPartitionCount();
    List<TaskId> followed =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> new TaskId(routes.getJobId(), groupId, partition))
            .filter(
                task ->
                    ownership.isFollowed(
                        task, HashRange.createEqual(task.partition(), partitionCount)))
            .toList();
    TaskId mixed =
        followed.stream()
            .filter(
                task ->
                    ownership.isMixed(
                        task, HashRange.createEqual(task.partition(), partitionCount)))
            .findFirst()
            .orElse(null);
    if (mixed == null) {
      return;
    }
    Cursor start =
        new Cursor(
            routes.getClusterId(),
            routes.getJobId(),
            sink.name(),
            Map.of(new TaskId(routes.getJobId(), groupId, 0), 0L),
            Map.of(),
            groupId,
            groupId,
            groupId,
            CursorRanges.NONE);
    throw new RequestException(
        ReadRequest.PARTITIONS_CHANGED,
        ("sink \"%s\" was repartitioned to %d partitions. The keys of this reader's partitions %s of %d continue in"
                + " partitions %s, but partition %d has other keys too. This reader has read all earlier records."
                + " Once the readers of the other keys have stopped here too, read each of the partitions that"
                + " they name once, starting from the cursor %s")
            .formatted(
                sink.name(),
                partitionCount,
                new TreeSet<>(numbers),
                listNumberedRanges(routes, rangeGroupId).size(),
                followed.stream().map(TaskId::partition).toList(),
                mixed.partition(),
                start.encode()));
  }

  /** Returns the error that stops a reader where keys pass between it and other readers. */
  RequestException createHandoffError(Map<TaskId, HashRange> handoffs, Cursor cursor) {
    return new RequestException(
        ReadRequest.PARTITIONS_CHANGED,
        ("a split or merge of sink \"%s\" moves keys between the reader of the partitions %s and other readers, in"
                + " the hash ranges %s. This reader has read its earlier records of those keys. Once the readers of"
                + " the other keys have stopped here too, start it with the same partitions from the cursor %s")
            .formatted(
                cursor.sinkName(), new TreeSet<>(numbers), handoffs.values(), cursor.encode()));
  }

  PartitionSelection acceptHandoffs(Map<TaskId, HashRange> handoffs) {
    Map<TaskId, HashRange> accepted = new TreeMap<>(acceptedHandoffs);
    accepted.putAll(handoffs);
    return new PartitionSelection(
        numbers, startGroupId, rangeGroupId, firstGroupId, numberedRanges, accepted);
  }

  CursorRanges describeRanges(Frontier frontier) {
    Map<TaskId, HashRange> handoffs = new TreeMap<>(acceptedHandoffs);
    handoffs.entrySet().removeIf(entry -> frontier.hasPassed(entry.getKey(), entry.getValue()));
    return new CursorRanges(
        frontier.getRanges(),
        frontier.getRanges().isEmpty() ? List.of() : numbers.stream().sorted().toList(),
        numberedRanges,
        handoffs);
  }

  private static List<RangeMap.Entry> listChangedRanges(RouteWatcher routes, int groupId) {
    RangeMap map = routes.getRangeMap(groupId);
    return map.entries().stream()
        .filter(entry -> map.version() > 0)
        .map(entry -> new RangeMap.Entry(entry.partition(), entry.range(), List.of()))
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
   * A partition that was removed before the reader began belongs to exactly one remaining number.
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
