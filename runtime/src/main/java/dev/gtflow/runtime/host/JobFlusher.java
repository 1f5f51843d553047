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
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.node.OwnerCalls;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.query.KeyImage;
import dev.gtflow.runtime.task.DrainTask;
import dev.gtflow.runtime.task.Task;
import dev.gtflow.runtime.task.TaskLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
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
            (peer, request) -> tasks.callTask(request.task(), task -> task.replaceState(request)));
    AtomicLong imageBytes = new AtomicLong();
    services
        .messenger()
        .serve(
            ReadKeys.class,
            Permission.ADMIN,
            (peer, request) -> tasks.getLive(request.task()).readKeys(request, imageBytes));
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
      flushed =
          flushed.thenCompose(ignored -> flushRange(flush, job.id(), groupId, HashRange.FULL));
    }
    flushed.thenRun(() -> flush.result().complete(null));
    return flush.result();
  }

  private CompletableFuture<Void> flushRange(
      Flush flush, long jobId, int groupId, HashRange range) {
    Optional<RangeMap> map = findRangeMap(jobId, groupId);
    if (map.isEmpty()) {
      flush
          .result()
          .completeExceptionally(
              new RequestException(TaskErrors.TASK_NOT_PROCESSING, "the job has changed"));
      return flush.result();
    }
    return TaskLoop.awaitAll(
        map.get().listOverlaps(range),
        partition ->
            flushTask(flush, new TaskId(jobId, groupId, partition), map.get().getRange(partition)));
  }

  /**
   * A failure ends the whole flush at once, and with it the retries for other tasks. If a split or
   * merge replaces the task, the flush of its children covers its output.
   */
  private CompletableFuture<Void> flushTask(Flush flush, TaskId task, HashRange range) {
    BooleanSupplier isRouted =
        () ->
            findRangeMap(task.jobId(), task.groupId())
                .flatMap(map -> map.findEntry(task.partition()))
                .isPresent();
    BooleanSupplier isActive = () -> !flush.result().isDone() && getRemainingNanos(flush) > 0;
    return OwnerCalls.callOwner(
            services,
            task,
            () -> isActive.getAsBoolean() && isRouted.getAsBoolean(),
            owner -> requestFlush(flush, task, owner))
        .thenRun(() -> {})
        .exceptionallyCompose(
            failure -> {
              if (isActive.getAsBoolean() && !isRouted.getAsBoolean()) {
                return flushRange(flush, task.jobId(), task.groupId(), range);
              }
              flush
                  .result()
                  .completeExceptionally(
                      getRemainingNanos(flush) > 0 ? failure : createTimeoutError(task));
              return flush.result();
            });
  }

  private Optional<RangeMap> findRangeMap(long jobId, int groupId) {
    return services
        .cluster()
        .findJob(jobId)
        .flatMap(job -> job.findGroup(groupId))
        .map(TaskGroup::getRangeMap);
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
