package dev.gtflow.protocol.cluster;

import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A log. It belongs to a task, whose epoch fences it.
 *
 * @param name the sink of an output log, or the level of a state log; otherwise empty
 */
public record LogId(TaskId task, Kind kind, String name) implements Comparable<LogId> {
  private static final Comparator<LogId> ORDER =
      Comparator.comparing(LogId::task).thenComparing(LogId::kind).thenComparing(LogId::name);

  /** Which of the task's logs. */
  public enum Kind {
    CHECKPOINT,
    OUTPUT,
    /** Runs of keyed state. */
    STATE;

    /** The kinds that have a journal, in the order of their ordinals. */
    public static final List<Kind> JOURNAL_KINDS = List.of(CHECKPOINT, OUTPUT);

    /** Returns the kind whose journal serves this one. */
    public Kind getJournalKind() {
      return this == STATE ? OUTPUT : this;
    }
  }

  public LogId(TaskId task, Kind kind) {
    this(task, kind, "");
  }

  @Override
  public int compareTo(LogId other) {
    return ORDER.compare(this, other);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof LogId that
        && task.equals(that.task)
        && kind == that.kind
        && name.equals(that.name);
  }

  // An enum's own hash code differs between runs, and a seed must replay the same iteration order.
  @Override
  public int hashCode() {
    return (task.hashCode() * 31 + name.hashCode()) * 3 + kind.ordinal();
  }

  @Override
  public String toString() {
    return task + "/" + kind + (name.isEmpty() ? "" : "/" + name);
  }
}
