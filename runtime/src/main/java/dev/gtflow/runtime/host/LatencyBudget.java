package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.ingest.ScheduleRules;

/**
 * The waits that a job's latency target allows in each task on a record's path. Producers take
 * their share first, and half of the rest is left for processing and commits. See
 * journal/latency-target.md.
 *
 * @param windowNanos a task gets at most one early tick in each such period of the wall clock
 */
record LatencyBudget(long windowNanos) {
  static final LatencyBudget UNLIMITED = new LatencyBudget(Long.MAX_VALUE);

  /** A shorter wait combines too little to pay for its timer's wake-up. */
  private static final long MIN_WAIT_NANOS = 250_000;

  static LatencyBudget computeBudget(JobDefinition job) {
    if (job.latencyMillis() == Latencies.NONE) {
      return UNLIMITED;
    }
    long remainingNanos =
        MILLISECONDS.toNanos(job.latencyMillis())
            - ScheduleRules.computeMaxLingerNanos(job.latencyMillis());
    return new LatencyBudget(remainingNanos / 2 / job.plan().computeDepth());
  }

  /** Returns how long the first input of a window waits for that of other senders. */
  long getGatherNanos() {
    return omitIfShort(windowNanos / 4);
  }

  /** Returns how long a journal may wait for the checkpoints of other tasks. */
  long getMaxSyncDelayNanos() {
    return omitIfShort(windowNanos / 10);
  }

  private static long omitIfShort(long waitNanos) {
    return waitNanos < MIN_WAIT_NANOS ? 0 : waitNanos;
  }
}
