package dev.gtflow.api.internal.plan;

import java.util.Optional;

/**
 * The time by which a job's sink records age. Every cluster has its own steady time, so a restored
 * job continues that of the cluster that wrote its records.
 *
 * @param offsetMillis the job's time minus the cluster's steady time
 * @param cutMillis the steady time of the cut: in a backup, and in a job whose restore has yet to
 *     estimate {@code offsetMillis}
 * @param isRetentionPaused whether no record expires, because the restored job has not run yet
 */
public record SinkClock(long offsetMillis, Optional<Long> cutMillis, boolean isRetentionPaused) {
  public static final SinkClock DEFAULT = new SinkClock(0, Optional.empty(), false);

  public boolean isOffsetKnown() {
    return cutMillis.isEmpty();
  }

  public SinkClock withCutMillis(long steadyMillis) {
    return new SinkClock(offsetMillis, Optional.of(steadyMillis), isRetentionPaused);
  }

  public SinkClock withRetentionPaused(boolean isPaused) {
    return new SinkClock(offsetMillis, cutMillis, isPaused);
  }
}
