package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.node.TaskErrors;
import dev.gtflow.runtime.task.Milestone;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** The milestones that one epoch of a task has reached. Main loop only. */
final class Milestones {
  /** Callers repeat their requests, so that a long wait retains none of them. */
  static final long MAX_WAIT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private final EventLoop loop;
  private final TaskId task;
  private final Set<Milestone> reached = new HashSet<>();
  private final Map<Milestone, CompletableFuture<Void>> waiters = new HashMap<>();

  Milestones(EventLoop loop, TaskId task) {
    this.loop = loop;
    this.task = task;
  }

  void addMilestone(Milestone milestone) {
    reached.add(milestone);
    CompletableFuture<Void> waiter = waiters.remove(milestone);
    if (waiter != null) {
      waiter.complete(null);
    }
  }

  /** Fails transiently unless the task reaches {@code milestone} soon. */
  CompletableFuture<Void> awaitMilestone(Milestone milestone) {
    return reached.contains(milestone)
        ? CompletableFuture.completedFuture(null)
        : waiters.computeIfAbsent(milestone, this::createWaiter);
  }

  private CompletableFuture<Void> createWaiter(Milestone milestone) {
    CompletableFuture<Void> waiter = new CompletableFuture<>();
    loop.schedule(
        MAX_WAIT_NANOS,
        () -> {
          if (waiters.remove(milestone, waiter)) {
            waiter.completeExceptionally(
                TaskErrors.createUnavailableError(task, "has not reached " + milestone.kind()));
          }
        });
    return waiter;
  }
}
