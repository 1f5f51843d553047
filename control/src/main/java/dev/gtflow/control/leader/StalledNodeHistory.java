package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Keeps rebalancing off nodes that repeatedly lose tasks which cannot commit. Only a task can show
 * that such a node has recovered, and each attempt stalls it, so attempts back off exponentially.
 */
final class StalledNodeHistory {
  private static final long MAX_EXCLUSION_NANOS = MINUTES.toNanos(10);

  /** Counted from the end of an exclusion. It covers a task's return and its next stall. */
  private static final long MEMORY_NANOS = MINUTES.toNanos(2);

  private record Exclusion(long firstStallNanos, long endNanos) {}

  private final Map<String, Exclusion> exclusions = new HashMap<>();
  private final Predicate<Set<String>> isMajority;

  StalledNodeHistory(Predicate<Set<String>> isMajority) {
    this.isMajority = isMajority;
  }

  /**
   * Excludes {@code nodeId} for twice the time since its first remembered stall. Stalls on most
   * nodes have a common cause, and end all exclusions.
   */
  void recordStall(String nodeId, long nowNanos) {
    exclusions.values().removeIf(exclusion -> nowNanos - exclusion.endNanos() > MEMORY_NANOS);
    Exclusion previous = exclusions.get(nodeId);
    long firstStallNanos = previous == null ? nowNanos : previous.firstStallNanos();
    long durationNanos = Math.min(MAX_EXCLUSION_NANOS, 2 * (nowNanos - firstStallNanos));
    exclusions.put(nodeId, new Exclusion(firstStallNanos, nowNanos + durationNanos));
    if (isMajority.test(exclusions.keySet())) {
      exclusions.clear();
    }
  }

  boolean isExcluded(String nodeId, long nowNanos) {
    Exclusion exclusion = exclusions.get(nodeId);
    return exclusion != null && nowNanos < exclusion.endNanos();
  }
}
