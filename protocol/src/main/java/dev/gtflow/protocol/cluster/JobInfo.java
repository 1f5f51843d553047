package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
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
    List<TaskId> tasks = new ArrayList<>();
    for (TaskGroup group : groups) {
      for (int partition = 0; partition < group.partitionCount(); partition++) {
        tasks.add(new TaskId(id, group.id(), partition));
      }
    }
    return tasks;
  }
}
