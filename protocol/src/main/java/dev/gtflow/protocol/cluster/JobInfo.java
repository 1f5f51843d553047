package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * A deployed job.
 *
 * @param version starts at 1 and rises with every change
 * @param definition the encoded plan and parameters, which the controller does not interpret
 */
public record JobInfo(
    long id, String name, long version, JobState state, List<TaskGroup> groups, Bytes definition) {
  /** Returns every task of every group. */
  public List<TaskId> listTasks() {
    return groups.stream().flatMap(group -> group.listTasks(id).stream()).toList();
  }

  public RangeMap getRangeMap(int groupId) {
    return groups.stream()
        .filter(group -> group.id() == groupId)
        .findAny()
        .orElseThrow(() -> new IllegalArgumentException("job " + id + " has no group " + groupId))
        .getRangeMap();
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
