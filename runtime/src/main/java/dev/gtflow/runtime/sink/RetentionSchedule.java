package dev.gtflow.runtime.sink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.api.internal.plan.SinkClock;
import dev.gtflow.protocol.cluster.ClockReading;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.route.RouteService;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/**
 * Decides when this node's sinks delete which records. It follows the metadata, so a retention
 * changes without a restart of tasks. Main loop only.
 */
final class RetentionSchedule {
  private static final long MIN_CHECK_INTERVAL_MILLIS = 1_000;
  private static final long MAX_CHECK_INTERVAL_MILLIS = 60_000;

  /** Deletes a local partition's expired records. */
  interface Trimmer {
    void applyRetention(TaskId task, String sinkName, Expiry expiry);
  }

  private record JobRetention(
      long jobVersion, Map<String, Long> millisBySink, long clockOffsetMillis) {}

  private final NodeServices services;
  private final SinkHolds holds;
  private final Map<Long, JobRetention> retentionsByJobId = new HashMap<>();

  RetentionSchedule(NodeServices services, SinkHolds holds) {
    this.holds = holds;
    this.services = services;
  }

  void start(Trimmer trimmer) {
    services.cluster().addListener(() -> updateJobs(trimmer));
    updateJobs(trimmer);
  }

  /**
   * Converts a time of day to the earliest time of the job's {@link SinkClock} that it may mean.
   * The cluster follows its slowest tolerated clock, so a commit may be stamped that much too
   * early.
   */
  long convertTime(long jobId, long timeMillis) {
    SinkClock clock =
        services
            .cluster()
            .findJob(jobId)
            .map(job -> JobDefinitions.decodeDefinition(job).sinkClock())
            .orElse(SinkClock.DEFAULT);
    long jobMillis =
        SinkClocks.toEarliestJobMillis(
            clock,
            services.cluster().getClockSteps(),
            timeMillis,
            readClock(services.clock().getMaxLagMillis()));
    // The minimum guards against an overflow.
    return Math.min(jobMillis, jobMillis - ClusterClock.MAX_CLOCK_ERROR_MILLIS);
  }

  Expiry getExpiry(long jobId, String sinkName) {
    long cutoffMillis = getCutoffMillis(jobId, sinkName);
    return cutoffMillis == Long.MIN_VALUE
        ? Expiry.NONE
        : new Expiry(cutoffMillis, holds.getHolds(jobId, sinkName));
  }

  /**
   * Returns the time of the job's {@link SinkClock} before which the sink's records have expired.
   */
  private long getCutoffMillis(long jobId, String sinkName) {
    return Optional.ofNullable(retentionsByJobId.get(jobId))
        .flatMap(
            retention ->
                Optional.ofNullable(retention.millisBySink().get(sinkName))
                    .map(
                        millis -> computeSteadyMillisAtAge(millis) + retention.clockOffsetMillis()))
        .orElse(Long.MIN_VALUE);
  }

  private long computeSteadyMillisAtAge(long ageMillis) {
    return services.cluster().getClockSteps().computeSteadyMillisAtAge(ageMillis, readClock(0));
  }

  /** Returns the present reading, with {@code lagMillis} added to its time of day. */
  private ClockReading readClock(long lagMillis) {
    long steadyMillis = services.clock().getSteadyMillis();
    return new ClockReading(
        steadyMillis + services.clock().getOffsetMillis() + lagMillis, steadyMillis);
  }

  private void updateJobs(Trimmer trimmer) {
    retentionsByJobId.keySet().removeIf(jobId -> services.cluster().findJob(jobId).isEmpty());
    for (JobInfo job : services.cluster().getJobs()) {
      if (job.state() == JobState.DEPLOYING || isCurrent(job)) {
        continue;
      }
      JobDefinition definition = JobDefinitions.decodeDefinition(job);
      SinkClock clock = definition.sinkClock();
      Map<String, Long> millisBySink =
          clock.isRetentionPaused() ? Map.of() : definition.retentionMillis();
      retentionsByJobId.put(
          job.id(), new JobRetention(job.version(), millisBySink, clock.offsetMillis()));
      for (JobEndpoints.Endpoint sink : RouteService.describeEndpoints(job).sinks()) {
        Long millis = millisBySink.get(sink.name());
        if (millis != null) {
          long intervalMillis =
              Math.max(MIN_CHECK_INTERVAL_MILLIS, Math.min(millis / 10, MAX_CHECK_INTERVAL_MILLIS));
          checkSink(job, sink, MILLISECONDS.toNanos(intervalMillis), trimmer);
        }
      }
    }
  }

  private void checkSink(
      JobInfo job, JobEndpoints.Endpoint sink, long intervalNanos, Trimmer trimmer) {
    if (!isCurrent(job)) {
      return;
    }
    for (TaskAssignment assignment : services.cluster().getLocalAssignments()) {
      TaskId task = assignment.task();
      if (task.jobId() == job.id()
          && (sink.hasGroup(task.groupId()) || task.equals(job.getSealedLogTask()))) {
        Futures.reportFailure(
            holds
                .fetchHolds(job.id(), sink.name())
                .thenRun(
                    () ->
                        trimmer.applyRetention(
                            task, sink.name(), getExpiry(job.id(), sink.name()))));
      }
    }
    services
        .getMainLoop()
        .schedule(intervalNanos, () -> checkSink(job, sink, intervalNanos, trimmer));
  }

  private boolean isCurrent(JobInfo job) {
    JobRetention known = retentionsByJobId.get(job.id());
    return known != null && known.jobVersion() == job.version();
  }
}
