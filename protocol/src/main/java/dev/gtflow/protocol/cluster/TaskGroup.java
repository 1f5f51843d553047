package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Tasks that run the same code on different partitions. Placement spreads each group evenly.
 *
 * @param partitionCount the number of ranges in the range map
 * @param changedLayout empty while the group has the equal ranges with which it was created
 */
public record TaskGroup(
    int id,
    Kind kind,
    int partitionCount,
    @Since(FormatLevel.V4) Optional<RangeLayout> changedLayout) {
  /** A job gains this group when its first task finishes. No chain has so high an id. */
  public static final TaskGroup SEALED_LOGS = new TaskGroup(999_999, Kind.SEALED_LOGS, 1);

  /** What the tasks run. */
  public enum Kind {
    /** Fused stages of the job. */
    CHAIN,
    /** Partitions records on behalf of HTTP producers. */
    RELAY,
    /** Owns the log that holds a jar. */
    ARTIFACT,
    /** Owns the logs of the job's finished tasks. */
    SEALED_LOGS
  }

  public TaskGroup(int id, Kind kind, int partitionCount) {
    this(id, kind, partitionCount, Optional.empty());
  }

  /** Returns the tasks that need an owner, including the unrouted ones of unfinished changes. */
  public List<TaskId> listTasks(long jobId) {
    return changedLayout.isEmpty()
        ? createTaskIds(jobId, IntStream.range(0, partitionCount).boxed())
        : createTaskIds(
            jobId, getLayout().listTaskEntries().stream().map(RangeMap.Entry::partition));
  }

  /** Returns the size of {@link #listTasks}. */
  public int countTasks() {
    return changedLayout.map(layout -> layout.listTaskEntries().size()).orElse(partitionCount);
  }

  /** Returns the tasks of the range map, in hash order. */
  public List<TaskId> listRoutedTasks(long jobId) {
    return createTaskIds(jobId, getRangeMap().entries().stream().map(RangeMap.Entry::partition));
  }

  /** Returns the finished tasks that still have logs, in partition order. */
  public List<TaskId> listSealedTasks(long jobId) {
    return createTaskIds(
        jobId, changedLayout.stream().flatMap(layout -> layout.sealedRanges().keySet().stream()));
  }

  public RangeLayout getLayout() {
    return changedLayout.orElseGet(() -> RangeLayout.createEqual(partitionCount));
  }

  public RangeMap getRangeMap() {
    return getLayout().map();
  }

  /** Returns whether the children of a split or merge have not started yet. */
  public boolean isChangingRanges() {
    return changedLayout.stream()
        .flatMap(layout -> layout.changes().stream())
        .anyMatch(change -> change.phase() != RangeChange.Phase.STARTED);
  }

  public TaskGroup withLayout(RangeLayout layout) {
    return new TaskGroup(id, kind, layout.map().entries().size(), Optional.of(layout));
  }

  private List<TaskId> createTaskIds(long jobId, Stream<Integer> partitions) {
    return partitions.map(partition -> new TaskId(jobId, id, partition)).toList();
  }
}
