package dev.gtflow.api.internal.plan;

import java.util.List;
import java.util.Optional;

/**
 * The time by which a job's sink records age. Every cluster has its own steady time, so a restored
 * job continues that of the cluster that wrote its records.
 *
 * @param offsetMillis the job's time minus the cluster's steady time
 * @param cutMillis the steady time of the cut: in a backup, and in a job whose restore has yet to
 *     estimate {@code offsetMillis}
 * @param isRetentionPaused whether no record expires, because the restored job has not run yet
 * @param history the start of each period between the clock steps before a cut, then that cut, and
 *     then the end of each outage
 */
public record SinkClock(
    long offsetMillis, Optional<Long> cutMillis, boolean isRetentionPaused, List<Reading> history) {
  public static final SinkClock DEFAULT = new SinkClock(0, Optional.empty(), false, List.of());

  /**
   * The time of day and the job's time at one instant.
   *
   * @param outageMillis the duration of the outage, if this reading is the end of one
   */
  public record Reading(long timeMillis, long jobMillis, Optional<Long> outageMillis) {}

  public boolean isOffsetKnown() {
    return cutMillis.isEmpty();
  }

  public SinkClock withCut(long steadyMillis, List<Reading> cutHistory) {
    return new SinkClock(offsetMillis, Optional.of(steadyMillis), isRetentionPaused, cutHistory);
  }

  public SinkClock withRetentionPaused(boolean isPaused) {
    return new SinkClock(offsetMillis, cutMillis, isPaused, history);
  }
}
