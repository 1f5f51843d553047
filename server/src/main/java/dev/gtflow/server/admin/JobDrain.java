package dev.gtflow.server.admin;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.JobDefinition;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.ClusterClock;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.spec.JobDefinitions;
import dev.gtflow.runtime.task.DrainTask;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;

/**
 * Drains a quiescing job one chain at a time, in topological order. It has no time limit while the
 * number of waiting records falls. Main loop only.
 */
final class JobDrain {
  /** Error code: records remain in a channel. */
  static final String NOT_DRAINED = "not_drained";

  private static final long PROGRESS_TIMEOUT_MILLIS = 20_000;
  private static final long STALL_TIMEOUT_MILLIS = 5_000;
  private static final long MAX_POLL_MILLIS = 5_000;
  private static final long CALL_TIMEOUT_NANOS = 3 * DrainTask.MAX_WAIT_NANOS;

  private final AdminContext context;
  private final ClusterView cluster;
  private final ClusterClock clock;
  private final JobInfo job;
  private final BooleanSupplier isActive;
  private final List<Integer> groupIds;
  private final Map<TaskId, Long> lowestWaitingCounts = new HashMap<>();

  /** A receiver acknowledges nothing while it processes the backlog of a repartitioning. */
  private final Map<TaskId, Long> lowestQueuedBytes = new HashMap<>();

  /** With its sources paused, a restarted task does not meet a failing source record again. */
  private final Map<TaskId, Long> restartedEpochs = new HashMap<>();

  private int groupIndex;
  private int highestGroupIndex;
  private long waitingCount;
  private long epochSum;
  private long lastPollMillis;

  /**
   * How long this node has polled without seeing progress, over all its terms as the leader. Time
   * in which it did not poll is no evidence of a stall.
   */
  private long idleMillis;

  JobDrain(AdminContext context, JobInfo job, BooleanSupplier isActive) {
    this.context = context;
    this.job = job;
    this.isActive = isActive;
    cluster = context.getCluster();
    clock = context.services().clock();
    JobDefinition definition = JobDefinitions.decodeDefinition(job);
    groupIds = definition.plan().chains().stream().map(ChainPlan::groupId).toList();
  }

  /** Returns whether the job still has the version that this drains. */
  boolean isCurrent() {
    return cluster
        .findJob(job.id())
        .filter(current -> current.version() == job.version())
        .isPresent();
  }

  /** Drains the job, and then applies {@code finish} to the sum of the drained tasks' epochs. */
  CompletableFuture<JobInfo> start(LongFunction<CompletableFuture<JobInfo>> finish) {
    lastPollMillis = clock.getSteadyMillis();
    return Retries.retryWhile(
        context.services().getMainLoop(),
        isActive,
        () ->
            drainRemainingGroups()
                .thenCompose(drained -> finish.apply(epochSum))
                .exceptionally(
                    cause -> {
                      RequestException failure = RequestException.from(cause);
                      throw failure.getCode().equals(JobCatalog.TASK_MOVED)
                          ? Retries.createUnavailable(failure.getMessage())
                          : failure;
                    }));
  }

  private CompletableFuture<Void> drainRemainingGroups() {
    if (idleMillis > PROGRESS_TIMEOUT_MILLIS) {
      throw createRefusal("there was no progress for " + PROGRESS_TIMEOUT_MILLIS / 1000 + " s");
    }
    idleMillis += Math.min(MAX_POLL_MILLIS, clock.getSteadyMillis() - lastPollMillis);
    lastPollMillis = clock.getSteadyMillis();
    if (epochSum != cluster.sumEpochs(job)) {
      epochSum = cluster.sumEpochs(job);
      groupIndex = 0;
    }
    if (groupIndex == groupIds.size()) {
      return CompletableFuture.completedFuture(null);
    }
    List<CompletableFuture<DrainTask.Response>> calls =
        job.getGroup(groupIds.get(groupIndex)).listTasks(job.id()).stream()
            .map(this::drainTask)
            .toList();
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenCompose(
            answered -> {
              if (calls.stream().allMatch(call -> call.join().isDrained())) {
                if (++groupIndex > highestGroupIndex) {
                  highestGroupIndex = groupIndex;
                  idleMillis = 0;
                }
                return drainRemainingGroups();
              }
              listTasksFrom(groupIndex + 1)
                  .forEach(task -> callTask(task, /* areSendersDrained= */ false));
              waitingCount =
                  calls.stream().mapToLong(call -> call.join().waitingRecordCount()).sum();
              boolean isBlocked =
                  waitingCount > 0
                      || calls.stream()
                          .anyMatch(call -> call.join().isSuspended() && !call.join().isDrained());
              return context
                  .taskStatuses()
                  .collectStatuses(listTasksFrom(groupIndex))
                  .thenAccept(
                      statuses -> {
                        throw handleDelay(statuses.values(), isBlocked);
                      });
            });
  }

  private long getEpoch(TaskId task) {
    return cluster.findAssignment(task).map(TaskAssignment::epoch).orElse(0L);
  }

  private CompletableFuture<DrainTask.Response> callTask(TaskId task, boolean areSendersDrained) {
    DrainTask request =
        new DrainTask(task, getEpoch(task), job.version(), epochSum, areSendersDrained);
    return OwnerCalls.callOwner(
        context.services(),
        task,
        () -> false,
        owner ->
            context
                .services()
                .messenger()
                .call(owner.address(), request, DrainTask.Response.class, CALL_TIMEOUT_NANOS));
  }

  private CompletableFuture<DrainTask.Response> drainTask(TaskId task) {
    long epoch = getEpoch(task);
    return callTask(task, /* areSendersDrained= */ true)
        .thenApply(
            response -> {
              recordProgress(lowestWaitingCounts, task, response.waitingRecordCount());
              return response.isSuspended() && restartOnce(task, epoch)
                  ? DrainTask.Response.UNKNOWN
                  : response;
            })
        .exceptionally(cause -> DrainTask.Response.UNKNOWN);
  }

  /** Returns a transient failure if the drain should continue. */
  private RequestException handleDelay(Collection<TaskStatus> statuses, boolean isBlocked) {

    for (TaskStatus status : statuses) {
      if (status.state() == TaskState.RUNNING) {
        recordProgress(lowestQueuedBytes, status.task(), status.queuedInputBytes());
      }
      boolean isSuspended = status.state() == TaskState.SUSPENDED;
      if (isSuspended
          && isBlocked
          && status.epoch() > restartedEpochs.getOrDefault(status.task(), Long.MAX_VALUE)) {
        return createRefusal("a task is suspended: " + status.stallCause().orElse(""));
      }
      boolean isStalled =
          status.state() == TaskState.RUNNING
              && status.stallCause().isPresent()
              && idleMillis > STALL_TIMEOUT_MILLIS;
      if (isSuspended || isStalled) {
        restartOnce(status.task(), status.epoch());
      }
    }
    return Retries.createUnavailable("job \"" + job.name() + "\" is draining");
  }

  private void recordProgress(Map<TaskId, Long> lowestValues, TaskId task, long value) {
    if (value < lowestValues.getOrDefault(task, value)) {
      idleMillis = 0;
    }
    lowestValues.merge(task, value, Math::min);
  }

  private boolean restartOnce(TaskId task, long epoch) {
    boolean isFirst = isActive.getAsBoolean() && restartedEpochs.putIfAbsent(task, epoch) == null;
    if (isFirst) {
      context.getJobCatalog().restartTask(task, epoch);
    }
    return isFirst;
  }

  private List<TaskId> listTasksFrom(int firstGroupIndex) {
    return groupIds.stream()
        .skip(firstGroupIndex)
        .flatMap(groupId -> job.getGroup(groupId).listTasks(job.id()).stream())
        .toList();
  }

  private RequestException createRefusal(String cause) {
    return new RequestException(
        NOT_DRAINED,
        (waitingCount > 0 ? waitingCount + " records wait" : "records may wait")
            + " in channels that cannot drain, because "
            + cause);
  }
}
