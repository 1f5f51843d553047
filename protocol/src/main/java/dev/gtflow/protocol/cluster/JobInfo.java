package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.SealedRange;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A deployed job.
 *
 * @param version starts at 1 and rises with every change, except those of a group's layout
 * @param definition the encoded plan and parameters, which the controller does not interpret
 */
public record JobInfo(
    long id, String name, long version, JobState state, List<TaskGroup> groups, Bytes definition) {
  /** Returns every task of every group. */
  public List<TaskId> listTasks() {
    return groups.stream().flatMap(group -> group.listTasks(id).stream()).toList();
  }

  /** Returns the finished tasks whose logs {@link #getSealedLogTask} owns. */
  public List<TaskId> listSealedTasks() {
    return groups.stream().flatMap(group -> group.listSealedTasks(id).stream()).toList();
  }

  /** Returns the tasks that may have logs, running or finished. */
  public List<TaskId> listTasksWithLogs() {
    return Stream.concat(listTasks().stream(), listSealedTasks().stream()).toList();
  }

  public TaskId getSealedLogTask() {
    return new TaskId(id, TaskGroup.SEALED_LOGS.id(), 0);
  }

  public Optional<SealedRange> findSealedRange(TaskId task) {
    return findGroup(task.groupId())
        .flatMap(TaskGroup::changedLayout)
        .map(layout -> layout.sealedRanges().get(task.partition()));
  }

  public Optional<TaskGroup> findGroup(int groupId) {
    for (TaskGroup group : groups) {
      if (group.id() == groupId) {
        return Optional.of(group);
      }
    }
    return Optional.empty();
  }

  public TaskGroup getGroup(int groupId) {
    return findGroup(groupId)
        .orElseThrow(() -> new IllegalArgumentException("job " + id + " has no group " + groupId));
  }

  public RangeMap getRangeMap(int groupId) {
    return getGroup(groupId).getRangeMap();
  }

  public boolean isChangingRanges() {
    return groups.stream().anyMatch(TaskGroup::isChangingRanges);
  }

  /** Returns a number that rises with each change of a layout, while {@link #version} stays. */
  public long sumLayoutRevisions() {
    return groups.stream()
        .flatMap(group -> group.changedLayout().stream())
        .mapToLong(RangeLayout::revision)
        .sum();
  }

  /** Adds the epochs of all tasks. */
  public long sumEpochs(Function<TaskId, Optional<TaskAssignment>> assignments) {
    return listTasks().stream()
        .flatMap(task -> assignments.apply(task).stream())
        .mapToLong(TaskAssignment::epoch)
        .sum();
  }

  public JobInfo withContent(JobState newState, List<TaskGroup> newGroups, Bytes newDefinition) {
    return new JobInfo(id, name, version, newState, newGroups, newDefinition);
  }

  public JobInfo withNextVersion() {
    return new JobInfo(id, name, version + 1, state, groups, definition);
  }
}
