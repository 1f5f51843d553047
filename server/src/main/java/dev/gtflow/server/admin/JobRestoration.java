package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.api.internal.plan.JobOrigin;
import dev.gtflow.api.internal.plan.LinkedJob;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.admin.Names;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.access.Caller;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The metadata steps of a restore. Between them the job is {@link JobState#DEPLOYING} with all its
 * groups, and the client writes their logs.
 */
final class JobRestoration {
  private static final String ABANDONED = "restore_abandoned";

  private final AdminContext context;

  JobRestoration(AdminContext context) {
    this.context = context;
  }

  /** Returns whether a restore has created the job, and has not started it yet. */
  static boolean isUnfinished(JobInfo job) {
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    return (job.state() == JobState.DEPLOYING && !definition.origins().isEmpty())
        || !definition.sinkClock().isOffsetKnown();
  }

  /** Fails transiently if it loses a race. */
  CompletableFuture<BackupMessages.RestoredJob> beginRestore(
      BackupMessages.BeginRestore request, Caller caller) {
    return context
        .retryConflicts(() -> false, () -> reserveName(request, caller))
        .thenApply(job -> new BackupMessages.RestoredJob(job.id()));
  }

  CompletableFuture<Void> finishRestore(
      BackupMessages.FinishRestore request, BooleanSupplier isActive) {
    return context
        .retryConflicts(isActive, () -> startTasks(request, isActive))
        .thenCompose(
            job ->
                context
                    .waitUntilStarted(job.id(), isActive)
                    .thenCompose(
                        started ->
                            isUnfinished(job)
                                ? finishRestore(request, isActive)
                                : CompletableFuture.completedFuture(null)));
  }

  /**
   * Deletes the job, unless another restore has started it. A deletion is no compare-and-set, so
   * one first marks the job, which then cannot start.
   */
  CompletableFuture<Void> abandonRestore(ChangeJob request, BooleanSupplier isActive) {
    long jobId = request.job().jobId();
    return context
        .retryConflicts(isActive, () -> markAbandoned(context.getJob(jobId), request.operationId()))
        .thenCompose(
            job ->
                job.state() == JobState.DEPLOYING
                    ? context.getJobCatalog().deleteJob(jobId)
                    : CompletableFuture.completedFuture(null))
        .exceptionally(
            cause -> {
              RequestException failure = RequestException.from(cause);
              if (!failure.getCode().equals(AdminErrors.UNKNOWN_JOB)) {
                throw failure;
              }
              return null;
            });
  }

  private CompletableFuture<JobInfo> markAbandoned(JobInfo job, long operationId) {
    if (job.state() != JobState.DEPLOYING) {
      return CompletableFuture.completedFuture(job);
    }
    JobDefinition marked =
        JobDefinitions.decodeDefinition(job)
            .finishReconfiguration(operationId, ABANDONED, Optional.empty());
    return context
        .getJobCatalog()
        .updateJob(
            job.withContent(job.state(), job.groups(), context.encodeDefinition(marked)), false);
  }

  private CompletableFuture<JobInfo> reserveName(
      BackupMessages.BeginRestore request, Caller caller) {
    JobInfo original = request.cut().job();
    JobDefinition definition;
    try {
      Names.checkName(request.name());
      definition =
          JobDefinitions.decodeDefinition(original)
              .addOrigin(request.cut().clusterId(), original.id(), request.backupId())
              .withSinkClock(new RestoredClock(context).createClock(request.cut()));
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new RequestException(AdminErrors.INVALID_JOB, String.valueOf(e.getMessage()));
    }
    if (JobDefinitions.getFormatLevel(original) > context.getCluster().getFeatureLevel()) {
      throw new RequestException(
          AdminErrors.INVALID_REQUEST,
          "the backup needs a newer format than this cluster writes; run \"gtflow cluster finalize\" first");
    }
    LinkGuard.requireReadAccess(caller, definition.plan());
    JobInfo job = context.getCluster().findJob(request.name()).orElse(null);
    if (job == null) {
      new LinkGuard(context).checkChange(request.name(), LinkedJob.of(definition));
      context.requireNoJobDeletedSince(request.minJobId());
      TaskLimit.checkAddedTasks(context.getCluster(), original.listTasks().size());
      return context
          .getJobCatalog()
          .createJob(
              request.name(),
              JobState.DEPLOYING,
              original.groups(),
              context.encodeDefinition(definition));
    }
    if (!isUnfinished(job)) {
      throw new RequestException(
          AdminErrors.JOB_EXISTS,
          "job \"" + job.name() + "\" already exists; delete it or choose another name");
    }
    List<JobOrigin> origins = JobDefinitions.decodeDefinition(job).origins();
    if (!origins.equals(definition.origins())) {
      throw BackupMessages.createUnfinishedRestoreError(
          job.name(), origins.get(origins.size() - 1).backupId());
    }
    return CompletableFuture.completedFuture(job);
  }

  /** Checkpoints hold epochs of the original job, which must not fence the new tasks. */
  private CompletableFuture<JobInfo> startTasks(
      BackupMessages.FinishRestore request, BooleanSupplier isActive) {
    JobInfo job = context.getJob(request.jobId());
    if (!isUnfinished(job)) {
      return CompletableFuture.completedFuture(job);
    }
    if (JobDefinitions.decodeDefinition(job)
        .reconfiguration()
        .filter(change -> change.failureCode().equals(ABANDONED))
        .isPresent()) {
      throw new RequestException(
          AdminErrors.CONCURRENT_CHANGE,
          "another restore of job \"%s\" has found its backup damaged; delete the job, and restore it again"
              .formatted(job.name()));
    }
    if (job.state().isReconfiguring()) {
      throw AdminContext.createConcurrentChangeError(job);
    }
    if (job.listTasks().stream()
        .anyMatch(task -> context.getCluster().findAssignment(task).isEmpty())) {
      throw Retries.createUnavailable("a task of job \"" + job.name() + "\" has no owner yet");
    }
    // The estimate of an unknown offset needs the tasks, so the job is first started as a stopped
    // one.
    boolean needsEstimate =
        job.state() == JobState.DEPLOYING
            && !JobDefinitions.decodeDefinition(job).sinkClock().isOffsetKnown();
    JobState state = request.isStopped() || needsEstimate ? JobState.STOPPED : JobState.RUNNING;
    JobCatalog catalog = context.getJobCatalog();
    return catalog
        .raiseEpochs(job.id(), request.maxEpoch())
        .thenCompose(
            raised ->
                needsEstimate
                    ? CompletableFuture.completedFuture(job.definition())
                    : new RestoredClock(context)
                        .completeDefinition(job, request.isStopped(), isActive))
        .thenCompose(
            definition ->
                catalog.updateJob(job.withContent(state, job.groups(), definition), true));
  }
}
