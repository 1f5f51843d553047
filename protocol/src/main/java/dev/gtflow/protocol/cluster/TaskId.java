package dev.gtflow.protocol.cluster;

import java.util.Comparator;

/** One partition of a task group. Job and group identifiers are never reused. */
public record TaskId(long jobId, int groupId, int partition) implements Comparable<TaskId> {
  private static final Comparator<TaskId> ORDER =
      Comparator.comparingLong(TaskId::jobId)
          .thenComparingInt(TaskId::groupId)
          .thenComparingInt(TaskId::partition);

  @Override
  public int compareTo(TaskId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return jobId + "/" + groupId + "/" + partition;
  }
}
