package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.task.Task;
import dev.gtflow.runtime.task.TaskComponent;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The tasks that this node runs, by identifier. Main loop only. */
final class LocalTasks implements TaskRouter {
  private final Map<TaskId, TaskHandle> handles = new LinkedHashMap<>();
  private final BlockedTasks blockedTasks = new BlockedTasks();
  private final Map<Long, ProducerBacklog> backlogsByJob = new HashMap<>();
  private final EventLoop mainLoop;

  LocalTasks(EventLoop mainLoop) {
    this.mainLoop = mainLoop;
  }

  /** Returns every task, including fenced ones whose assignment has not changed yet. */
  Collection<TaskHandle> getAll() {
    return handles.values();
  }

  boolean contains(TaskId task) {
    return handles.containsKey(task);
  }

  void add(TaskHandle handle) {
    handles.put(handle.getSpec().id(), handle);
    backlogsByJob.computeIfAbsent(
        handle.getSpec().id().jobId(), jobId -> new ProducerBacklog(mainLoop::nowNanos));
    findSuspensionCause(handle).ifPresent(handle::suspend);
  }

  /** Returns why this epoch is suspended from its start. */
  Optional<String> findSuspensionCause(TaskHandle handle) {
    return handle
        .getServices()
        .cluster()
        .findSuspensionCause(handle.getSpec().id())
        .or(() -> blockedTasks.findSuspensionCause(handle.getSpec()));
  }

  void remove(TaskHandle handle) {
    long jobId = handle.getSpec().id().jobId();
    handles.remove(handle.getSpec().id());
    if (handles.keySet().stream().noneMatch(task -> task.jobId() == jobId)) {
      backlogsByJob.remove(jobId);
    }
  }

  /** See {@link ProducerBacklog#getIntervalLimitNanos}. */
  long getIntervalLimitNanos(long jobId) {
    ProducerBacklog backlog = backlogsByJob.get(jobId);
    return backlog == null ? 0 : backlog.getIntervalLimitNanos();
  }

  @Nullable TaskHandle findLive(TaskId task) {
    mainLoop.checkCurrentThread();
    TaskHandle handle = handles.get(task);
    return handle == null || handle.isStopped() ? null : handle;
  }

  /** Throws a transient failure unless this node runs {@code task}. */
  TaskHandle getLive(TaskId task) {
    TaskHandle handle = findLive(task);
    if (handle == null) {
      throw TaskErrors.createUnavailableError(task, "does not run on this node");
    }
    blockedTasks.replaceIfBlocked(handle);
    return handle;
  }

  /** Runs {@code request} on the task's loop; see {@link TaskRouter#call}. */
  <R> CompletableFuture<R> callTask(TaskId task, Function<Task, CompletableFuture<R>> request) {
    TaskHandle handle = findLive(task);
    if (handle == null) {
      return CompletableFuture.failedFuture(
          TaskErrors.createUnavailableError(task, "does not run on this node"));
    }
    blockedTasks.replaceIfBlocked(handle);
    return handle.call(request);
  }

  @Override
  public OptionalLong findLocalEpoch(TaskId task) {
    TaskHandle handle = findLive(task);
    return handle == null ? OptionalLong.empty() : OptionalLong.of(handle.getSpec().epoch());
  }

  @Override
  public <C extends TaskComponent> boolean execute(TaskId task, Class<C> type, Consumer<C> action) {
    return offerAction(task, type, action, 0, /* isBatched= */ false);
  }

  @Override
  public <C extends TaskComponent> boolean executeBatched(
      TaskId task, Class<C> type, int byteCount, Consumer<C> action) {
    return offerAction(task, type, action, byteCount, /* isBatched= */ true);
  }

  @Override
  public void recordInput(TaskId task, int byteCount, long lagNanos) {
    TaskHandle handle = findLive(task);
    if (handle != null) {
      handle.recordInput(byteCount, lagNanos);
    }
  }

  @Override
  public void recordProducerBacklog(long jobId, int byteCount, long backlogNanos) {
    ProducerBacklog backlog = backlogsByJob.get(jobId);
    if (backlog != null) {
      backlog.recordBatch(byteCount, backlogNanos);
    }
  }

  @Override
  public <C extends TaskComponent, R> CompletableFuture<R> call(
      TaskId task, Class<C> type, Function<C, CompletableFuture<R>> request) {
    return callTask(
        task,
        target ->
            target
                .findComponent(type)
                .map(request)
                .orElseThrow(
                    () ->
                        TaskErrors.createUnavailableError(task, "has no " + type.getSimpleName())));
  }

  private <C extends TaskComponent> boolean offerAction(
      TaskId task, Class<C> type, Consumer<C> action, int byteCount, boolean isBatched) {
    TaskHandle handle = findLive(task);
    return handle != null
        && handle.offer(
            target -> target.findComponent(type).ifPresent(action), byteCount, isBatched);
  }
}
