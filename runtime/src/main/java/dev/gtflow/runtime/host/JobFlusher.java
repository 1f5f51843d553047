package dev.gtflow.runtime.host;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.runtime.chain.KeyImage;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.task.DrainTask;
import dev.gtflow.runtime.task.Task;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Flushes a job one group at a time, in topological order. A flushed task's output has been
 * acknowledged, so it is part of the input that the next group's flush covers. Main loop only.
 */
final class JobFlusher {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A flush outlives its caller's timeout while the task's receivers are suspended. */
  static final int MAX_PENDING_FLUSH_COUNT = 256;

  /** A repeated request joins the first, so that a retry does not move the awaited positions. */
  @MessageType(id = 310)
  record FlushTask(long flushId, TaskId task, long minEpoch) implements Message {}

  record TaskFlushed() {}

  private record Flush(long id, long deadlineNanos, CompletableFuture<Void> result) {}

  private final NodeServices services;
  private final LocalTasks tasks;
  private final RandomGenerator random;
  private final Map<FlushTask, CompletableFuture<Void>> localFlushes = new HashMap<>();

  JobFlusher(NodeServices services, LocalTasks tasks) {
    this.services = services;
    this.tasks = tasks;
    random = services.environment().createRandom();
  }

  void start() {
    services
        .messenger()
        .serve(
            KeyImage.Request.class,
            Permission.NODE,
            (peer, request) -> tasks.callTask(request.task(), task -> task.accessState(request)));
    services
        .messenger()
        .serve(
            DrainTask.class,
            Permission.NODE,
            (peer, request) -> tasks.callTask(request.task(), task -> task.drain(request)));
    services
        .messenger()
        .serve(
            FlushTask.class,
            Permission.NODE,
            (peer, request) -> flushLocalTask(request).thenApply(ignored -> new TaskFlushed()));
  }

  CompletableFuture<Void> flushJob(JobInfo job, ExecutionPlan plan, long timeoutNanos) {
    long deadlineNanos = services.getMainLoop().nowNanos() + timeoutNanos;
    Flush flush = new Flush(random.nextLong(), deadlineNanos, new CompletableFuture<>());
    Stream<Integer> relayGroupIds =
        job.groups().stream()
            .filter(group -> group.kind() == TaskGroup.Kind.RELAY)
            .map(TaskGroup::id);
    Stream<Integer> chainGroupIds = plan.chains().stream().map(ChainPlan::groupId);
    CompletableFuture<Void> flushed = CompletableFuture.completedFuture(null);
    for (int groupId : Stream.concat(relayGroupIds, chainGroupIds).toList()) {
      flushed = flushed.thenCompose(ignored -> flushGroup(flush, job, groupId));
    }
    flushed.thenRun(() -> flush.result().complete(null));
    return flush.result();
  }

  private CompletableFuture<Void> flushGroup(Flush flush, JobInfo job, int groupId) {
    return CompletableFuture.allOf(
        job.listTasks().stream()
            .filter(task -> task.groupId() == groupId)
            .map(task -> flushTask(flush, task))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** A failure ends the whole flush at once, and with it the retries for other tasks. */
  private CompletableFuture<TaskFlushed> flushTask(Flush flush, TaskId task) {
    // A task without an owner may have been deleted or repartitioned; the caller must check.
    BooleanSupplier mayRetry =
        () ->
            !flush.result().isDone()
                && getRemainingNanos(flush) > 0
                && services.cluster().findOwner(task).isPresent();
    return OwnerCalls.callOwner(services, task, mayRetry, owner -> requestFlush(flush, task, owner))
        .whenComplete(
            (response, failure) -> {
              if (failure != null) {
                flush
                    .result()
                    .completeExceptionally(
                        getRemainingNanos(flush) > 0 ? failure : createTimeoutError(task));
              }
            });
  }

  private CompletableFuture<TaskFlushed> requestFlush(Flush flush, TaskId task, NodeInfo owner) {
    long timeoutNanos = Math.min(getRemainingNanos(flush), CALL_TIMEOUT_NANOS);
    if (timeoutNanos <= 0) {
      throw createTimeoutError(task);
    }
    long epoch = services.cluster().findAssignment(task).orElseThrow().epoch();
    FlushTask request = new FlushTask(flush.id(), task, epoch);
    return services.messenger().call(owner.address(), request, TaskFlushed.class, timeoutNanos);
  }

  private long getRemainingNanos(Flush flush) {
    return flush.deadlineNanos() - services.getMainLoop().nowNanos();
  }

  private static RequestException createTimeoutError(TaskId task) {
    return new RequestException(
        RequestException.TIMEOUT,
        "task " + task + " did not flush in time; status shows the cause");
  }

  private CompletableFuture<Void> flushLocalTask(FlushTask request) {
    if (tasks.findLocalEpoch(request.task()).orElse(0) < request.minEpoch()) {
      throw TaskErrors.createUnavailableError(
          request.task(), "has not reached epoch " + request.minEpoch() + " on this node");
    }
    CompletableFuture<Void> flushed = localFlushes.get(request);
    if (flushed == null) {
      if (localFlushes.keySet().stream()
              .filter(other -> other.task().equals(request.task()))
              .count()
          >= MAX_PENDING_FLUSH_COUNT) {
        throw TaskErrors.createUnavailableError(
            request.task(), "has " + MAX_PENDING_FLUSH_COUNT + " flushes waiting");
      }
      flushed = tasks.callTask(request.task(), Task::flush);
      localFlushes.put(request, flushed);
      flushed.whenComplete((ignored, failure) -> localFlushes.remove(request));
    }
    return flushed;
  }
}
