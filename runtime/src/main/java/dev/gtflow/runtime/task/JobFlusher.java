package dev.gtflow.runtime.task;

import dev.gtflow.api.plan.ChainPlan;
import dev.gtflow.api.plan.ExecutionPlan;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Flushes a job one group at a time, in topological order. A flushed task's output has been
 * acknowledged, so it is part of the input that the next group's flush covers. Main loop only.
 */
final class JobFlusher {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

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
            FlushTask.class,
            Permission.NODE,
            (peer, request) -> flushLocalTask(request).thenApply(ignored -> new TaskFlushed()));
  }

  CompletableFuture<Void> flushJob(JobInfo job, ExecutionPlan plan, long timeoutNanos) {
    long deadlineNanos = services.getMainLoop().nowNanos() + timeoutNanos;
    Flush flush = new Flush(random.nextLong(), deadlineNanos, new CompletableFuture<>());
    Stream<Integer> relayGroupIds =
        job.groups().stream()
            .filter(
                group -> group.kind() == TaskGroup.Kind.RELAY && job.state() == JobState.RUNNING)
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
    List<CompletableFuture<Void>> taskResults = new ArrayList<>();
    for (TaskId task : job.listTasks()) {
      if (task.groupId() == groupId) {
        CompletableFuture<Void> taskResult = new CompletableFuture<>();
        taskResults.add(taskResult);
        requestFlush(flush, task, taskResult);
      }
    }
    return CompletableFuture.allOf(taskResults.toArray(CompletableFuture<?>[]::new));
  }

  private void requestFlush(Flush flush, TaskId task, CompletableFuture<Void> taskResult) {
    long remainingNanos = flush.deadlineNanos() - services.getMainLoop().nowNanos();
    Optional<Peer> owner = services.cluster().findOwnerAddress(task);
    if (remainingNanos <= 0) {
      String message = "task " + task + " did not flush in time; status shows the cause";
      flush.result().completeExceptionally(new RequestException(RequestException.TIMEOUT, message));
    } else if (owner.isEmpty()) {
      flush.result().completeExceptionally(LocalTasks.createUnavailableError(task, "has no owner"));
    } else if (!flush.result().isDone()) {
      FlushTask request =
          new FlushTask(
              flush.id(), task, services.cluster().findAssignment(task).orElseThrow().epoch());
      services
          .messenger()
          .call(
              owner.get(), request, TaskFlushed.class, Math.min(remainingNanos, CALL_TIMEOUT_NANOS))
          .whenComplete(
              (response, failure) -> {
                if (failure == null) {
                  taskResult.complete(null);
                } else if (RequestException.from(failure).isTransient()) {
                  services
                      .getMainLoop()
                      .schedule(RETRY_DELAY_NANOS, () -> requestFlush(flush, task, taskResult));
                } else {
                  flush.result().completeExceptionally(failure);
                }
              });
    }
  }

  private CompletableFuture<Void> flushLocalTask(FlushTask request) {
    if (tasks.findLocalEpoch(request.task()).orElse(0) < request.minEpoch()) {
      throw LocalTasks.createUnavailableError(
          request.task(), "has not reached epoch " + request.minEpoch() + " on this node");
    }
    CompletableFuture<Void> flushed = localFlushes.get(request);
    if (flushed == null) {
      if (localFlushes.keySet().stream()
              .filter(other -> other.task().equals(request.task()))
              .count()
          >= MAX_PENDING_FLUSH_COUNT) {
        throw LocalTasks.createUnavailableError(
            request.task(), "has " + MAX_PENDING_FLUSH_COUNT + " flushes waiting");
      }
      flushed = tasks.callTask(request.task(), Task::flush);
      localFlushes.put(request, flushed);
      flushed.whenComplete((ignored, failure) -> localFlushes.remove(request));
    }
    return flushed;
  }
}
