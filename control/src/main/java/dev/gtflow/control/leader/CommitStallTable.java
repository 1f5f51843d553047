package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Decides when a task that keeps reporting that it cannot commit should try another node. */
final class CommitStallTable {
  private static final long MOVE_DELAY_NANOS = SECONDS.toNanos(3);
  private static final long MAX_MOVE_DELAY_NANOS = SECONDS.toNanos(20);

  /** A longer gap between reports ends a stall. */
  private static final long MAX_REPORT_GAP_NANOS = SECONDS.toNanos(4);

  private static final long MEMORY_NANOS = SECONDS.toNanos(60);

  private record Stall(long epoch, long sinceNanos, long reportedNanos, long moveDelayNanos) {}

  /** Ordered by the time of the last report. */
  private final Map<TaskId, Stall> stalls = new LinkedHashMap<>();

  /** The time of each node's last report, in that order. */
  private final Map<String, Long> ownerReportNanos = new LinkedHashMap<>();

  private final Predicate<Set<String>> isMajority;

  CommitStallTable(Predicate<Set<String>> isMajority) {
    this.isMajority = isMajority;
  }

  /**
   * Returns whether the task should move now. It waits one failure timeout, in which a failed log
   * member would be replaced, and then a delay that doubles with each move. It also waits while
   * most nodes report stalls, because those have a common cause that a move only adds load to.
   */
  boolean addReport(
      LeaderInput.CommitStall report, String ownerId, long nowNanos, long failureNanos) {
    removeOldest(stalls, stall -> nowNanos - stall.reportedNanos() > MEMORY_NANOS);
    removeOldest(ownerReportNanos, nanos -> nowNanos - nanos > MAX_REPORT_GAP_NANOS);
    ownerReportNanos.remove(ownerId);
    ownerReportNanos.put(ownerId, nowNanos);
    Stall previous = stalls.remove(report.task());
    long delayNanos = previous == null ? MOVE_DELAY_NANOS : previous.moveDelayNanos();
    long sinceNanos =
        previous != null
                && previous.epoch() == report.epoch()
                && nowNanos - previous.reportedNanos() <= MAX_REPORT_GAP_NANOS
            ? previous.sinceNanos()
            : nowNanos;
    boolean shouldMove =
        nowNanos - sinceNanos >= failureNanos + delayNanos
            && !isMajority.test(ownerReportNanos.keySet());
    stalls.put(
        report.task(),
        shouldMove
            ? new Stall(
                report.epoch(), nowNanos, nowNanos, Math.min(MAX_MOVE_DELAY_NANOS, 2 * delayNanos))
            : new Stall(report.epoch(), sinceNanos, nowNanos, delayNanos));
    return shouldMove;
  }

  private static <V> void removeOldest(Map<?, V> entries, Predicate<V> isExpired) {
    Iterator<V> oldestFirst = entries.values().iterator();
    while (oldestFirst.hasNext() && isExpired.test(oldestFirst.next())) {
      oldestFirst.remove();
    }
  }
}
