package dev.gtflow.control.leader;

import dev.gtflow.protocol.cluster.TaskAssignment;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/** Tells one long stall of a task from a series of slow commits. */
final class CommitStallTable {
  private record Stall(long firstNanos, long lastNanos) {}

  private final long maxGapNanos;

  /** Ordered by {@code lastNanos}. */
  private final Map<TaskAssignment, Stall> stalls = new LinkedHashMap<>();

  /** A stall has ended if it is not reported for {@code maxGapNanos}. */
  CommitStallTable(long maxGapNanos) {
    this.maxGapNanos = maxGapNanos;
  }

  /** Records a report, and returns when the present stall of {@code owner} was first reported. */
  long addReport(TaskAssignment owner, long nowNanos) {
    Iterator<Stall> oldest = stalls.values().iterator();
    while (oldest.hasNext() && nowNanos - oldest.next().lastNanos() > maxGapNanos) {
      oldest.remove();
    }
    Stall previous = stalls.remove(owner);
    long firstNanos = previous == null ? nowNanos : previous.firstNanos();
    stalls.put(owner, new Stall(firstNanos, nowNanos));
    return firstNanos;
  }
}
