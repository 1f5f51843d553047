package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Suspends a task whose call has filled this node's heap, on whichever node it runs by then. The
 * controller ignores a superseded epoch, so the request is repeated for the current one. See
 * journal/bug-allocating-task-pauses-each-owner.md. Main loop only.
 */
final class AbortedCallReporter {
  /** After this long, a later owner has passed the record or failed on it by itself. */
  private static final long MAX_DELAY_NANOS = TimeUnit.MINUTES.toNanos(1);

  private final TaskSpec spec;
  private final NodeServices services;
  private OptionalLong stopNanos = OptionalLong.empty();
  private boolean isSuspensionRecorded;

  AbortedCallReporter(TaskSpec spec, NodeServices services) {
    this.spec = spec;
    this.services = services;
  }

  void recordStop() {
    stopNanos = OptionalLong.of(services.getMainLoop().nowNanos());
  }

  /** A report after a recorded suspension could undo a resume. */
  void recordSuspension() {
    isSuspensionRecorded = true;
  }

  void reportCall(long epoch, String cause, long abortNanos) {
    Futures.reportFailure(
        services
            .failureReporter()
            .reportSuspension(spec.id(), epoch, cause)
            .thenRun(
                () ->
                    services
                        .cluster()
                        .findAssignment(spec.id())
                        .filter(owner -> owner.epoch() > epoch && appliesToLaterEpochs(abortNanos))
                        .ifPresent(owner -> reportCall(owner.epoch(), cause, abortNanos))));
  }

  private boolean appliesToLaterEpochs(long abortNanos) {
    long nowNanos = services.getMainLoop().nowNanos();
    return !isSuspensionRecorded
        && Math.max(nowNanos - abortNanos, nowNanos - stopNanos.orElse(nowNanos)) <= MAX_DELAY_NANOS
        && services.cluster().findJob(spec.id().jobId()).filter(this::runsSameCode).isPresent();
  }

  private boolean runsSameCode(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    return job.state() == JobState.RUNNING
        && definition.plan().findChain(spec.id().groupId()).isPresent()
        && definition.deploymentId()
            == JobDefinitions.decodeDefinition(spec.getJobWithCode()).deploymentId();
  }
}
