package dev.gtflow.runtime.host;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.runtime.guard.HeapRecovery;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Stops and restarts jobs for {@link HeapRecovery}. Whenever a job fills the heap again, half of
 * its running tasks are suspended, but only on this node and until the node has fewer tasks: after
 * a failover, bounded caches may be too large only for the remaining nodes. Its state belongs to
 * the main loop.
 */
final class JobEvictor implements HeapRecovery.Evictor {
  private static final String STOP_REASON = "the heap is full";
  private static final long STOP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long RECURRENCE_NANOS = TimeUnit.MINUTES.toNanos(10);

  /** Lets a series of moves end, since a new epoch would cancel them. */
  private static final long RESUME_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  /** Applies to the epoch after that of {@code evicted}. */
  private record Suspension(TaskSpec evicted, String cause) {}

  private final NodeServices services;
  private final EventLoop mainLoop;
  private final JobCodeLoader codeLoader;
  private final LocalTasks tasks;
  private final StandbyTable standbys;
  private final List<TaskSpec> evictedSpecs = new ArrayList<>();
  private final List<Suspension> suspensions = new ArrayList<>();
  private final Map<Long, Long> overflowNanosByJobId = new HashMap<>();
  private Cancellable resumeTimer = Cancellable.NONE;
  private CompletableFuture<Void> heapRecovered = new CompletableFuture<>();
  private int taskCount;

  JobEvictor(
      NodeServices services, JobCodeLoader codeLoader, LocalTasks tasks, StandbyTable standbys) {
    this.services = services;
    this.codeLoader = codeLoader;
    this.tasks = tasks;
    this.standbys = standbys;
    mainLoop = services.getMainLoop();
  }

  @Override
  public CompletableFuture<Long> evictJob(long jobId) {
    CompletableFuture<Long> result = new CompletableFuture<>();
    mainLoop.execute(() -> stopTasks(jobId, result));
    return result;
  }

  @Override
  public CompletableFuture<Void> releaseFunctions(long jobId) {
    return CompletableFuture.runAsync(() -> codeLoader.releaseFunctions(jobId), mainLoop);
  }

  @Override
  public void restartJobs(long jobId, long heldBytes) {
    mainLoop.execute(() -> restartTasks(jobId, heldBytes));
  }

  Optional<String> findSuspensionCause(TaskSpec spec) {
    return suspensions.stream()
        .filter(suspension -> spec.isNextEpochOf(suspension.evicted()))
        .map(Suspension::cause)
        .findFirst();
  }

  /** Called after each change of the assignments. */
  void resumeIfTasksLeft() {
    if (tasks.getAll().size() < taskCount && !suspensions.isEmpty()) {
      resumeTimer.cancel();
      resumeTimer = mainLoop.schedule(RESUME_DELAY_NANOS, this::resumeTasks);
    }
    taskCount = tasks.getAll().size();
  }

  private void stopTasks(long jobId, CompletableFuture<Long> result) {
    List<TaskHandle> handles =
        tasks.getAll().stream()
            .filter(task -> task.getSpec().id().jobId() == jobId)
            .filter(task -> task.hasCode() && !task.isStopped())
            .toList();
    long stateBytes = handles.isEmpty() ? 0 : handles.get(0).getJobStateBytes();
    standbys.discardJobStandbys(jobId, STOP_REASON);
    codeLoader.unloadJob(jobId, heapRecovered);
    for (TaskHandle task : handles) {
      evictedSpecs.add(task.getSpec());
      task.stop(STOP_REASON);
    }
    // Job code may never return.
    mainLoop.schedule(STOP_TIMEOUT_NANOS, () -> result.complete(stateBytes));
    Futures.onCompletion(
        CompletableFuture.allOf(
            handles.stream().map(TaskHandle::whenClosed).toArray(CompletableFuture<?>[]::new)),
        (ignored, failure) -> result.complete(stateBytes));
  }

  private void restartTasks(long jobId, long heldBytes) {
    long nowNanos = mainLoop.nowNanos();
    overflowNanosByJobId.values().removeIf(nanos -> nowNanos - nanos > RECURRENCE_NANOS);
    boolean isRecurrence = overflowNanosByJobId.put(jobId, nowNanos) != null;
    String cause =
        "the heap was full twice on node %s, where this job held %d MiB beside its keyed state; bound its caches, or add nodes or heap"
            .formatted(services.cluster().getLocalNodeId(), heldBytes >> 20);
    int jobTaskCount = 0;
    for (TaskSpec spec : evictedSpecs) {
      suspensions.removeIf(suspension -> suspension.evicted().id().equals(spec.id()));
      // Rebalancing moves only running tasks to a node that has returned.
      if (isRecurrence && spec.id().jobId() == jobId && jobTaskCount++ % 2 == 0) {
        suspensions.add(new Suspension(spec, cause));
      }
      services.failureReporter().requestNewEpoch(spec.id(), spec.epoch());
    }
    evictedSpecs.clear();
    heapRecovered.complete(null);
    heapRecovered = new CompletableFuture<>();
  }

  private void resumeTasks() {
    for (Suspension suspension : suspensions) {
      TaskSpec spec = suspension.evicted();
      services.failureReporter().requestNewEpoch(spec.id(), spec.epoch() + 1);
    }
    suspensions.clear();
  }
}
