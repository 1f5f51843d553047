package dev.gtflow.protocol.admin;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * What the runtime does to a job's partitions by itself.
 *
 * @param automatic whether it splits and merges them by load
 * @param leastCounts by automatic stage; readers of single partitions use these numbers
 * @param obstacles why it does not act at present
 * @param recentChanges oldest first
 */
public record Partitioning(
    boolean automatic,
    Map<String, Integer> leastCounts,
    List<String> obstacles,
    List<Change> recentChanges) {
  private static final int MAX_CHANGE_COUNT = 8;

  /** A split or merge, with its reason. */
  public record Change(long timeMillis, String description) {}

  /** Keeps only the latest of {@code recentChanges}. */
  public Partitioning {
    recentChanges =
        recentChanges.stream()
            .sorted(Comparator.comparingLong(Change::timeMillis))
            .skip(Math.max(0, recentChanges.size() - MAX_CHANGE_COUNT))
            .toList();
  }

  /** Combines the reports of the present leader and earlier ones. */
  public static Partitioning mergeReports(
      Map<String, Integer> leastCounts, Collection<Partitioning> reports) {
    boolean automatic = !leastCounts.isEmpty();
    return new Partitioning(
        automatic,
        leastCounts,
        reports.stream()
            .filter(report -> automatic)
            .flatMap(report -> report.obstacles.stream())
            .toList(),
        reports.stream().flatMap(report -> report.recentChanges.stream()).toList());
  }
}
