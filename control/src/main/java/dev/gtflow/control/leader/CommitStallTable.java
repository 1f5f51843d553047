package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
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

  /** The time of each machine's last report, in that order. */
  private final Map<String, Long> machineReportNanos = new LinkedHashMap<>();

  private final IntPredicate isMachineMajority;

  CommitStallTable(IntPredicate isMachineMajority) {
    this.isMachineMajority = isMachineMajority;
  }

  /**
   * Returns whether the task should move now. It waits one failure timeout, in which a failed log
   * member would be replaced, and then a delay that doubles with each move. It also waits while
   * most machines report stalls, because those have a common cause that a move only adds load to.
   */
  boolean addReport(
      LeaderInput.CommitStall report, String machine, long nowNanos, long failureNanos) {
    removeOldest(stalls, stall -> nowNanos - stall.reportedNanos() > MEMORY_NANOS);
    removeOldest(machineReportNanos, nanos -> nowNanos - nanos > MAX_REPORT_GAP_NANOS);
    machineReportNanos.remove(machine);
    machineReportNanos.put(machine, nowNanos);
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
            && !isMachineMajority.test(machineReportNanos.size());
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
