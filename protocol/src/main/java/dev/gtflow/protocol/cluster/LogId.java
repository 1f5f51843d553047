package dev.gtflow.protocol.cluster;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/** A log. It belongs to a task, whose epoch fences it. */
public record LogId(TaskId task, Kind kind) implements Comparable<LogId> {
  private static final Comparator<LogId> ORDER =
      Comparator.comparing(LogId::task).thenComparing(LogId::kind);

  /** Which of the task's logs. */
  public enum Kind {
    CHECKPOINT,
    OUTPUT
  }

  @Override
  public int compareTo(LogId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogId that && task.equals(that.task) && kind == that.kind;
  }

  // An enum's own hash code differs between runs, and a seed must replay the same iteration order.
  @Override
  public int hashCode() {
    return task.hashCode() * 2 + kind.ordinal();
  }

  @Override
  public String toString() {
    return task + "/" + kind;
  }
}
