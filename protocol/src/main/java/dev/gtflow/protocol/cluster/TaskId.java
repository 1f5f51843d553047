package dev.gtflow.protocol.cluster;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** One partition of a task group. Job and group identifiers are never reused. */
public record TaskId(long jobId, int groupId, int partition) implements Comparable<TaskId> {
  private static final Comparator<TaskId> ORDER =
      Comparator.comparingLong(TaskId::jobId)
          .thenComparingInt(TaskId::groupId)
          .thenComparingInt(TaskId::partition);

  /** Returns the corresponding task of a job that was restored from this one's backup. */
  public TaskId withJobId(long newJobId) {
    return new TaskId(newJobId, groupId, partition);
  }

  // The generated methods are slow without C2; see journal/forwarding.md.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof TaskId that
        && jobId == that.jobId
        && groupId == that.groupId
        && partition == that.partition;
  }

  @Override
  public int hashCode() {
    return (Long.hashCode(jobId) * 31 + groupId) * 1021 + partition;
  }

  @Override
  public int compareTo(TaskId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return jobId + "/" + groupId + "/" + partition;
  }
}
