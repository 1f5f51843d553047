package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.admin.Latencies;
import dev.gtflow.protocol.ingest.ScheduleRules;

/**
 * The waits that a job's latency target allows in each task on a record's path. Producers take
 * their share first, and half of the rest is left for processing and commits.
 *
 * @param windowNanos a task gets at most one early tick in each such period of the wall clock
 */
record LatencyBudget(long windowNanos) {
  static final LatencyBudget UNLIMITED = new LatencyBudget(Long.MAX_VALUE);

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
    return windowNanos / 4;
  }

  /** Returns how long a journal may wait for the checkpoints of other tasks. */
  long getMaxSyncDelayNanos() {
    return windowNanos / 10;
  }
}
