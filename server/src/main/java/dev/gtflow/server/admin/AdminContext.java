package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.FindJob;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.server.artifact.ArtifactClient;
import dev.gtflow.server.artifact.JobBuilder;
import dev.gtflow.server.status.StatusCollector;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/** What the administration operations of a node share. Main loop only. */
public record AdminContext(
    NodeServices services,
    ControlPlane control,
    ArtifactClient artifacts,
    JobBuilder builder,
    StatusCollector taskStatuses) {

  private static final long UNUSED_JOB_ID = -1;

  /** Commits a change without effect, after which the view includes every earlier commit. */
  CompletableFuture<Void> refreshView() {
    return getJobCatalog().deleteJob(UNUSED_JOB_ID).thenRunAsync(() -> {}, services.getMainLoop());
  }

  ClusterView getCluster() {
    return services.cluster();
  }

  Bytes encodeDefinition(JobDefinition definition) {
    return JobDefinitions.encodeDefinition(definition, getCluster().getFeatureLevel());
  }

  JobCatalog getJobCatalog() {
    return control.getJobCatalog();
  }

  /** Returns the ids of existing and deleted jobs, from {@code firstId} on. */
  LongStream streamUsedJobIds(long firstId) {
    return LongStream.iterate(firstId, jobId -> jobId + 1)
        .takeWhile(
            jobId ->
                getCluster().findJob(jobId).isPresent()
                    || control
                        .getLogCatalog()
                        .isDeleted(new LogId(new TaskId(jobId, 0, 0), LogId.Kind.CHECKPOINT)));
  }

  /** Keeps a delayed repeat of a request from recreating a job that was since deleted. */
  void requireNoJobDeletedSince(long minJobId) {
    if (streamUsedJobIds(minJobId).anyMatch(jobId -> getCluster().findJob(jobId).isEmpty())) {
      throw new RequestException(
          AdminErrors.CONCURRENT_CHANGE,
          "a job was created and deleted during this request; try again");
    }
  }

  JobInfo getJob(String name) {
    return getCluster()
        .findJob(name)
        .orElseThrow(
            () ->
                new RequestException(
                    AdminErrors.UNKNOWN_JOB,
                    "no job is named \""
                        + name
                        + "\"; the jobs are "
                        + getCluster().getJobs().stream().map(JobInfo::name).toList()));
  }

  JobInfo getJob(long jobId) {
    return getCluster()
        .findJob(jobId)
        .orElseThrow(() -> new RequestException(AdminErrors.UNKNOWN_JOB, "the job was deleted"));
  }

  /** Returns the job, or fails transiently if this node has not yet seen {@code minimum}. */
  JobInfo getJob(FindJob.JobVersion minimum) {
    JobInfo job = getJob(minimum.jobId());
    if (job.version() < minimum.version()) {
      throw Retries.createUnavailable(
          "the metadata of job \"" + job.name() + "\" is not current on this node");
    }
    return job;
  }

  /** Stores a jar, and stops retrying if the job changes, since its group may then be gone. */
  CompletableFuture<Void> storeJar(
      JobInfo job, JobDefinition.Artifact artifact, Bytes jar, BooleanSupplier isActive) {
    BooleanSupplier mayRetry =
        () ->
            isActive.getAsBoolean()
                && getCluster()
                    .findJob(job.id())
                    .filter(current -> current.version() == job.version())
                    .isPresent();
    return artifacts.storeJar(job.id(), artifact, jar, mayRetry);
  }

  /** Returns whether no multi-step change of the job is in progress. */
  static boolean isSettled(JobInfo job) {
    return job.state() == JobState.STOPPED
        || (job.state() == JobState.RUNNING && Repartitioner.findPending(job).isEmpty());
  }

  static RequestException createConcurrentChangeError(JobInfo job) {
    return new RequestException(
        AdminErrors.CONCURRENT_CHANGE,
        "another request is changing job \"%s\"; try again when it has ended, or cancel it with \"job abort\""
            .formatted(job.name()));
  }

  /** Repeats a read-modify-write {@code step} on a job until its compare-and-set succeeds. */
  CompletableFuture<JobInfo> retryConflicts(
      BooleanSupplier isActive, Supplier<CompletableFuture<JobInfo>> step) {
    return retryDuringRangeChanges(
        isActive,
        () -> {
          List<JobInfo> jobsBefore = List.copyOf(getCluster().getJobs());
          return step.get()
              .exceptionally(
                  cause -> {
                    RequestException failure = RequestException.from(cause);
                    // A conflict without a change is an exceeded limit.
                    boolean isLostRace =
                        failure.getCode().equals(JobCatalog.JOB_CONFLICT)
                            && !jobsBefore.equals(List.copyOf(getCluster().getJobs()));
                    throw isLostRace ? Retries.createUnavailable(failure.getMessage()) : failure;
                  });
        });
  }

  /** Repeats an update of a job until the children of its splits and merges have started. */
  CompletableFuture<JobInfo> retryDuringRangeChanges(
      BooleanSupplier isActive, Supplier<CompletableFuture<JobInfo>> update) {
    return Retries.retryWhile(
        services.getMainLoop(),
        isActive,
        () ->
            update
                .get()
                .exceptionally(
                    cause -> {
                      RequestException failure = RequestException.from(cause);
                      throw failure.getCode().equals(JobCatalog.RANGES_CHANGING)
                          ? Retries.createUnavailable(failure.getMessage())
                          : failure;
                    }));
  }

  /** Completes when every task of the job has started in its present epoch or a later one. */
  CompletableFuture<Void> waitUntilStarted(long jobId, BooleanSupplier isActive) {
    return waitUntilRestored(getJob(jobId).listTasks(), isActive, AdminContext::requireNotSuspended)
        // Fails if the tasks are gone because the job was deleted.
        .thenRun(() -> getJob(jobId));
  }

  /**
   * Polls the owners of {@code tasks} until each is restored or deleted, or {@code check} throws.
   */
  CompletableFuture<Void> waitUntilRestored(
      Collection<TaskId> tasks, BooleanSupplier isActive, Consumer<TaskStatus> check) {
    Set<TaskId> pendingTasks = new TreeSet<>(tasks);
    Consumer<Map<TaskId, TaskStatus>> removeRestoredTasks =
        statuses -> {
          statuses.values().forEach(check);
          statuses
              .values()
              .removeIf(
                  status ->
                      status.state() == TaskState.RESTORING || status.state() == TaskState.FENCED);
          pendingTasks.removeIf(task -> statuses.containsKey(task) || !containsTask(task));
          if (!pendingTasks.isEmpty()) {
            throw Retries.createUnavailable(pendingTasks.size() + " tasks are still starting");
          }
        };
    return Retries.retryWhile(
        services.getMainLoop(),
        isActive,
        () -> taskStatuses.collectStatuses(pendingTasks).thenAccept(removeRestoredTasks));
  }

  private boolean containsTask(TaskId task) {
    return getCluster().findJob(task.jobId()).stream()
        .flatMap(job -> job.findGroup(task.groupId()).stream())
        .anyMatch(
            group ->
                group
                    .changedLayout()
                    .filter(layout -> layout.hasEnded(task.partition()))
                    .isEmpty());
  }

  private static void requireNotSuspended(TaskStatus status) {
    if (status.state() == TaskState.SUSPENDED) {
      throw new RequestException(
          AdminErrors.TASK_SUSPENDED,
          "a task of the job is suspended: " + status.stallCause().orElse("see the node's log"));
    }
  }
}
