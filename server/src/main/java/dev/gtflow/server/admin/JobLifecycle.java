package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.Reconfiguration;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/** Stops, resumes and deletes jobs. */
final class JobLifecycle {
  private static final long RESEND_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final AdminContext context;

  JobLifecycle(AdminContext context) {
    this.context = context;
  }

  CompletableFuture<Void> changeJob(ChangeJob request, BooleanSupplier isActive) {
    long jobId = request.job().jobId();
    if (request.action() == ChangeJob.Action.DELETE) {
      return request.job().equals(FindJob.JobVersion.ofUnfinishedRestore(jobId))
          ? new JobRestoration(context).abandonRestore(request, isActive)
          : new LinkGuard(context)
              .checkDeletion(jobId, isActive)
              .thenCompose(checked -> context.getJobCatalog().deleteJob(jobId));
    }
    if (request.action() == ChangeJob.Action.ABORT) {
      return context
          .retryConflicts(isActive, () -> abortChange(request))
          .thenCompose(aborted -> context.retryConflicts(isActive, () -> requireOldRanges(aborted)))
          .thenRun(() -> {});
    }
    JobState state =
        request.action() == ChangeJob.Action.STOP ? JobState.STOPPED : JobState.RUNNING;
    boolean restartsTasks =
        state == JobState.RUNNING
            && context.getCluster().findJob(jobId).filter(job -> job.state() == state).isPresent();
    CompletableFuture<Void> started =
        context
            .retryConflicts(isActive, () -> setState(request.job(), state))
            .thenCompose(changed -> context.waitUntilStarted(jobId, isActive));
    return restartsTasks
        ? started.thenCompose(unused -> checkAfterResend(jobId, isActive))
        : started;
  }

  /** A restored task gets the record that has suspended it only when its sender has reconnected. */
  private CompletableFuture<Void> checkAfterResend(long jobId, BooleanSupplier isActive) {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    context.services().getMainLoop().schedule(RESEND_NANOS, () -> delay.complete(null));
    return delay.thenCompose(elapsed -> context.waitUntilStarted(jobId, isActive));
  }

  /** Succeeds if the job's latest change has not taken effect, and never will. */
  private CompletableFuture<JobInfo> abortChange(ChangeJob request) {
    JobInfo job = context.getJob(request.job());
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    ReconfigurationSteps steps = new ReconfigurationSteps(context);
    if (job.state().isReconfiguring()) {
      return steps.abortChange(job, new RequestException("", "the change was aborted"));
    }
    Optional<Reconfiguration> resize = Repartitioner.findPending(job);
    if (resize.isPresent()) {
      return resize.get().failure().isEmpty()
          ? Repartitioner.revertChange(context, job, "the change was aborted")
          : CompletableFuture.completedFuture(job);
    }
    if (!ReconfigurationSteps.listUsedGroups(job, definition).equals(job.groups())) {
      return steps.abortUpload(job, request.operationId());
    }
    if (definition.reconfiguration().flatMap(Reconfiguration::failure).isEmpty()) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          "job \"" + job.name() + "\" has no unfinished upgrade or repartitioning");
    }
    // Success must also hold for an upgrade that the metadata does not show yet.
    return ReconfigurationSteps.hasBegun(job, request.operationId())
        ? CompletableFuture.completedFuture(job)
        : steps.abortUpload(job, request.operationId());
  }

  private CompletableFuture<JobInfo> requireOldRanges(JobInfo aborted) {
    if (context.getJob(aborted.id()).version() <= aborted.version()
        && Repartitioner.findPending(aborted).isPresent()) {
      throw Retries.createUnavailable(
          "job \"" + aborted.name() + "\" is returning to its old ranges");
    }
    return CompletableFuture.completedFuture(aborted);
  }

  private CompletableFuture<JobInfo> setState(FindJob.JobVersion expected, JobState state) {
    JobInfo job = context.getJob(expected);
    if (job.state() == state) {
      return CompletableFuture.allOf(restartStalledTasks(job), restartSuspendedTasks(job))
          .thenApply(restarted -> job);
    }
    if (job.version() != expected.version() || !AdminContext.isSettled(job)) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    return new RestoredClock(context)
        .completeDefinition(job, /* isRetentionPaused= */ false, () -> false)
        .thenCompose(
            definition ->
                context
                    .getJobCatalog()
                    .updateJob(job.withContent(state, job.groups(), definition), true));
  }

  /** Also reaches those that are between two owners, and have no status. */
  private CompletableFuture<Void> restartSuspendedTasks(JobInfo job) {
    ClusterView cluster = context.getCluster();
    return CompletableFuture.allOf(
        job.listTasks().stream()
            .filter(task -> cluster.findSuspensionCause(task).isPresent())
            .flatMap(task -> cluster.findAssignment(task).stream())
            .map(owner -> context.getJobCatalog().restartTask(owner.task(), owner.epoch()))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> restartStalledTasks(JobInfo job) {
    return context
        .taskStatuses()
        .collectStatuses(job.listTasks())
        .thenCompose(
            statuses ->
                CompletableFuture.allOf(
                    statuses.values().stream()
                        .filter(
                            status ->
                                status.stallCause().isPresent()
                                    && status.state() != TaskState.RESTORING)
                        .map(
                            status ->
                                context.getJobCatalog().restartTask(status.task(), status.epoch()))
                        .toArray(CompletableFuture<?>[]::new)));
  }
}
