package dev.gtflow.client;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The tasks that a reader of some partition numbers reads. The numbers denote hash ranges of one
 * generation, which the reader follows through later ones. See journal/range-map.md.
 *
 * @param numbers empty for all partitions
 * @param startGroupId see {@link Cursor#startGroupId}
 * @param rangeGroupId see {@link Cursor#rangeGroupId}
 * @param firstGroupId see {@link Cursor#firstGroupId}
 */
record PartitionSelection(
    Set<Integer> numbers, int startGroupId, int rangeGroupId, int firstGroupId) {
  static final PartitionSelection ALL = new PartitionSelection(Set.of(), 0, Cursor.NO_GROUP, 0);

  /** Returns the selection of a reader that continues at {@code cursor}, or else begins now. */
  static PartitionSelection create(
      Set<Integer> numbers, Optional<Cursor> cursor, JobEndpoints.Endpoint sink) {
    Cursor start = cursor.filter(saved -> !saved.offsets().isEmpty()).orElse(null);
    if (start == null) {
      return numbers.isEmpty()
          ? ALL
          : new PartitionSelection(
              numbers, findStartGroupId(sink), sink.getCurrentGeneration().groupId(), 0);
    }
    int rangeGroupId =
        start.rangeGroupId() == Cursor.NO_GROUP && !numbers.isEmpty()
            ? Math.max(start.startGroupId(), Collections.max(start.offsets().keySet()).groupId())
            : start.rangeGroupId();
    return new PartitionSelection(
        numbers, start.startGroupId(), rangeGroupId, start.firstGroupId());
  }

  /** Returns the {@link Cursor#startGroupId} of a reader that begins now. */
  static int findStartGroupId(JobEndpoints.Endpoint sink) {
    List<JobEndpoints.Generation> generations = sink.generations();
    for (int index = 1; index < generations.size(); index++) {
      if (generations.get(index).partitionCount() < generations.get(index - 1).partitionCount()) {
        return sink.getCurrentGeneration().groupId();
      }
    }
    return 0;
  }

  /** Throws unless the sink had each number when the reader began. Routes may lag behind that. */
  void checkNumbers(JobEndpoints.Endpoint sink) {
    if (!sink.hasGroup(rangeGroupId)) {
      return;
    }
    int partitionCount =
        sink.generations().stream()
            .filter(
                generation ->
                    generation.groupId() >= startGroupId && generation.groupId() <= rangeGroupId)
            .mapToInt(JobEndpoints.Generation::partitionCount)
            .max()
            .orElseThrow();
    if (numbers.stream().anyMatch(number -> number < 0 || number >= partitionCount)) {
      throw new RequestException(
          ReadRequest.UNKNOWN_SINK,
          "sink \"%s\" %s the partitions 0 to %d, not %s"
              .formatted(
                  sink.name(),
                  rangeGroupId == sink.getCurrentGeneration().groupId()
                      ? "has"
                      : "had, when this reader began,",
                  partitionCount - 1,
                  numbers));
    }
  }

  /** Returns the tasks of one generation that have any of the selected keys. */
  List<TaskId> listTasks(RouteWatcher routes, JobEndpoints.Endpoint sink, int groupId) {
    List<TaskId> tasks = groupId < firstGroupId ? List.of() : routes.listTasks(groupId);
    if (numbers.isEmpty()) {
      return tasks;
    }
    if (groupId <= rangeGroupId) {
      return tasks.stream().filter(task -> numbers.contains(selectNumber(sink, task))).toList();
    }
    return tasks.stream()
        .filter(task -> !Collections.disjoint(numbers, listAncestors(routes, sink, task)))
        .toList();
  }

  /** Throws if one of {@code tasks} also has other keys, since a sink record names no key. */
  void checkRanges(RouteWatcher routes, JobEndpoints.Endpoint sink, List<TaskId> tasks) {
    TaskId mixed =
        tasks.stream()
            .filter(task -> !numbers.isEmpty() && task.groupId() > rangeGroupId)
            .filter(task -> !numbers.containsAll(listAncestors(routes, sink, task)))
            .findFirst()
            .orElse(null);
    if (mixed == null) {
      return;
    }
    int groupId = mixed.groupId();
    Map<TaskId, Long> offsets = Map.of(routes.listTasks(groupId).get(0), 0L);
    Cursor start =
        new Cursor(
            routes.getClusterId(),
            routes.getJobId(),
            sink.name(),
            offsets,
            Map.of(),
            groupId,
            groupId,
            groupId);
    throw new RequestException(
        ReadRequest.PARTITIONS_CHANGED,
        ("sink \"%s\" was repartitioned to %d partitions. The keys of this reader's partitions %s of %d continue in"
                + " partitions %s, but partition %d has other keys too. This reader has read all earlier records."
                + " Once the readers of the other keys have stopped here too, read each of the partitions that"
                + " they name once, starting from the cursor %s")
            .formatted(
                sink.name(),
                routes.countTasks(groupId),
                new TreeSet<>(numbers),
                routes.countTasks(rangeGroupId),
                tasks.stream().map(TaskId::partition).toList(),
                mixed.partition(),
                start.encode()));
  }

  /** Returns the numbers whose hash ranges overlap that of a later {@code task}. */
  private List<Integer> listAncestors(
      RouteWatcher routes, JobEndpoints.Endpoint sink, TaskId task) {
    if (!sink.hasGroup(rangeGroupId)) {
      throw new RequestException(
          ReadRequest.INVALID_CURSOR,
          "the cursor names task group %d, which sink \"%s\" does not have"
              .formatted(rangeGroupId, sink.name()));
    }
    return routes
        .getRangeMap(rangeGroupId)
        .listOverlaps(routes.getRangeMap(task.groupId()).getRange(task.partition()));
  }

  /**
   * A partition that was removed before the reader began belongs to exactly one remaining number.
   */
  private int selectNumber(JobEndpoints.Endpoint sink, TaskId task) {
    int number = task.partition();
    for (JobEndpoints.Generation generation : sink.generations()) {
      if (generation.groupId() > task.groupId() && generation.groupId() <= startGroupId) {
        number %= generation.partitionCount();
      }
    }
    return number;
  }
}
