package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.JobOrigin;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Names;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.backup.BackupMessages;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The metadata steps of a restore. Between them the job is {@link JobState#DEPLOYING} with all its
 * groups, and the client writes their logs.
 */
final class JobRestoration {
  private final AdminContext context;

  JobRestoration(AdminContext context) {
    this.context = context;
  }

  /** Returns whether a restore has created the job, and has not started it yet. */
  static boolean isUnfinished(JobInfo job) {
    return job.state() == JobState.DEPLOYING
        && !JobDefinitions.decodeDefinition(job).origins().isEmpty();
  }

  /** Fails transiently if it loses a race. */
  CompletableFuture<BackupMessages.RestoredJob> beginRestore(BackupMessages.BeginRestore request) {
    return context
        .retryConflicts(() -> false, () -> reserveName(request))
        .thenApply(job -> new BackupMessages.RestoredJob(job.id()));
  }

  CompletableFuture<Void> finishRestore(
      BackupMessages.FinishRestore request, BooleanSupplier isActive) {
    return context
        .retryConflicts(isActive, () -> startTasks(request))
        .thenCompose(job -> context.waitUntilStarted(job.id(), isActive));
  }

  private CompletableFuture<JobInfo> reserveName(BackupMessages.BeginRestore request) {
    JobInfo original = request.cut().job();
    Bytes definition;
    try {
      Names.checkName(request.name());
      definition =
          context.encodeDefinition(
              JobDefinitions.decodeDefinition(original)
                  .addOrigin(request.cut().clusterId(), original.id(), request.backupId()));
    } catch (IllegalArgumentException | IllegalStateException e) {
      throw new RequestException(AdminErrors.INVALID_JOB, String.valueOf(e.getMessage()));
    }
    JobInfo job = context.getCluster().findJob(request.name()).orElse(null);
    if (job == null) {
      context.requireNoJobDeletedSince(request.minJobId());
      TaskLimit.checkAddedTasks(context.getCluster(), original.listTasks().size());
      return context
          .getJobCatalog()
          .createJob(request.name(), JobState.DEPLOYING, original.groups(), definition);
    }
    if (job.state() != JobState.DEPLOYING || !job.definition().equals(definition)) {
      if (isUnfinished(job)) {
        List<JobOrigin> origins = JobDefinitions.decodeDefinition(job).origins();
        throw BackupMessages.createUnfinishedRestoreError(
            job.name(), origins.get(origins.size() - 1).backupId());
      }
      throw new RequestException(
          AdminErrors.JOB_EXISTS,
          "job \"" + job.name() + "\" already exists; delete it or choose another name");
    }
    return CompletableFuture.completedFuture(job);
  }

  /** Checkpoints hold epochs of the original job, which must not fence the new tasks. */
  private CompletableFuture<JobInfo> startTasks(BackupMessages.FinishRestore request) {
    JobInfo job = context.getJob(request.jobId());
    if (job.state() != JobState.DEPLOYING) {
      return CompletableFuture.completedFuture(job);
    }
    if (job.listTasks().stream()
        .anyMatch(task -> context.getCluster().findAssignment(task).isEmpty())) {
      throw Retries.createUnavailable("a task of job \"" + job.name() + "\" has no owner yet");
    }
    JobState state = request.isStopped() ? JobState.STOPPED : JobState.RUNNING;
    JobCatalog catalog = context.getJobCatalog();
    return catalog
        .raiseEpochs(job.id(), request.maxEpoch())
        .thenCompose(
            raised ->
                catalog.updateJob(job.withContent(state, job.groups(), job.definition()), true));
  }
}
