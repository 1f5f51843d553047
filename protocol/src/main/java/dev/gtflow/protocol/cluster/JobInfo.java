package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.wire.Bytes;
import java.util.List;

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

  public JobInfo withNextVersion() {
    return new JobInfo(id, name, version + 1, state, groups, definition);
  }
}
