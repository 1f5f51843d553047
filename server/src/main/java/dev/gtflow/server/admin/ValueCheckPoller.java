package dev.gtflow.server.admin;

import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.state.BackgroundCheck;
import dev.gtflow.server.admin.ValueCheckPlugin.CheckValues;
import dev.gtflow.server.admin.ValueCheckPlugin.NewVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Delays a migration until the job's tasks have finished their {@link BackgroundCheck}. That only
 * shortens the pause, which checks whatever they have not. Main loop only.
 */
final class ValueCheckPoller {
  private static final long POLL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(2);

  /**
   * The remaining tasks are probably suspended, or cannot write, if none advances for this long.
   */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(10);

  private final NodeServices services;
  private final JobInfo stagedJob;
  private final long operationId;
  private final NewVersion version;
  private final BooleanSupplier isActive;
  private final Runnable progressListener;
  private final Map<TaskId, BackgroundCheck.Status> statusesByTask = new HashMap<>();
  private final CompletableFuture<Void> result = new CompletableFuture<>();
  private long progressNanos;

  ValueCheckPoller(
      NodeServices services,
      JobInfo stagedJob,
      long operationId,
      NewVersion version,
      BooleanSupplier isActive,
      Runnable progressListener) {
    this.services = services;
    this.stagedJob = stagedJob;
    this.operationId = operationId;
    this.version = version;
    this.isActive = isActive;
    this.progressListener = progressListener;
    progressNanos = services.getMainLoop().nowNanos();
  }

  /** Fails if the new code refuses a value, or if the upgrade's client has left. */
  CompletableFuture<Void> awaitChecks() {
    pollTasks();
    return result;
  }

  private void pollTasks() {
    Optional<JobInfo> job =
        services
            .cluster()
            .findJob(stagedJob.id())
            .filter(
                present ->
                    present.state() == JobState.RUNNING
                        && present.version() <= stagedJob.version());
    if (!isActive.getAsBoolean()) {
      result.completeExceptionally(
          new RequestException(
              RequestException.TIMEOUT, "the upgrade's client has stopped polling"));
      return;
    }
    List<CompletableFuture<Boolean>> polls =
        job.stream()
            .flatMap(
                present ->
                    JobDefinitions.decodeDefinition(present).plan().chains().stream()
                        .flatMap(
                            chain ->
                                present
                                    .getGroup(chain.groupId())
                                    .listRoutedTasks(present.id())
                                    .stream()))
            .map(this::pollTask)
            .toList();
    Futures.onCompletion(
        CompletableFuture.allOf(polls.toArray(CompletableFuture<?>[]::new)),
        (polled, failure) -> {
          if (polls.stream().allMatch(CompletableFuture::join)
              || services.getMainLoop().nowNanos() - progressNanos > STALL_TIMEOUT_NANOS) {
            result.complete(null);
          } else if (!result.isDone()) {
            services.getMainLoop().schedule(POLL_INTERVAL_NANOS, this::pollTasks);
          }
        });
  }

  /** Returns whether the task's check is complete, and never fails. */
  private CompletableFuture<Boolean> pollTask(TaskId task) {
    BackgroundCheck.Status previous = statusesByTask.get(task);
    boolean needsVersion = previous != null && previous.phase() == BackgroundCheck.Phase.ABSENT;
    CheckValues request =
        new CheckValues(task, operationId, needsVersion ? Optional.of(version) : Optional.empty());
    return services
        .cluster()
        .findOwnerAddress(task)
        .map(
            owner ->
                services
                    .messenger()
                    .call(owner, request, BackgroundCheck.Status.class, CALL_TIMEOUT_NANOS)
                    .handle((status, failure) -> failure == null && recordStatus(task, status)))
        .orElse(CompletableFuture.completedFuture(false));
  }

  private boolean recordStatus(TaskId task, BackgroundCheck.Status status) {
    BackgroundCheck.Status previous = statusesByTask.put(task, status);
    // A complete check still advances with each flush.
    if (!status.equals(previous) && status.phase() != BackgroundCheck.Phase.COMPLETE) {
      progressNanos = services.getMainLoop().nowNanos();
      progressListener.run();
    }
    if (status.phase() == BackgroundCheck.Phase.REFUSED) {
      result.completeExceptionally(
          new RequestException(
              AdminErrors.UPGRADE_FAILED,
              "job \"%s\" continues with its old code: %s"
                  .formatted(
                      stagedJob.name(), ReconfigurationSteps.shortenFailure(status.refusal()))));
    }
    return status.phase() == BackgroundCheck.Phase.COMPLETE;
  }
}
