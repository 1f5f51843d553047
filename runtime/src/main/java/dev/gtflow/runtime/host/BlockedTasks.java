package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Keeps readers and new producers served while job code blocks the loop that serves them. When a
 * request has to wait for such a task, the task continues in a new epoch that is suspended from its
 * start. It runs again when the blocked code returns, or when an operator resumes it. Main loop
 * only.
 */
final class BlockedTasks {
  private static final long MIN_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);
  private static final long POLL_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The superseded epochs whose code has not returned. */
  private final Map<TaskId, TaskSpec> blockedSpecs = new HashMap<>();

  /** Code that was only slow gets a longer timeout, so that its repeat can commit. */
  private final Map<TaskId, Long> timeoutsNanos = new HashMap<>();

  void replaceIfBlocked(TaskHandle task) {
    TaskSpec spec = task.getSpec();
    if (task.getBlockedNanos() >= timeoutsNanos.getOrDefault(spec.id(), MIN_TIMEOUT_NANOS)
        && spec.findActiveChain()
            .filter(chain -> !chain.getSinks().isEmpty() || spec.hasSource())
            .isPresent()
        && task.getStatus().state() == TaskState.RUNNING
        && !spec.equals(blockedSpecs.put(spec.id(), spec))) {
      task.getServices().failureReporter().requestNewEpoch(spec.id(), spec.epoch());
      restartAfterReturn(
          task, task.getServices().getMainLoop().nowNanos() - task.getBlockedNanos());
    }
  }

  /** Called before {@code task} starts. */
  void suspendIfReplacement(TaskHandle task) {
    TaskSpec spec = task.getSpec();
    TaskSpec blocked = blockedSpecs.get(spec.id());
    if (blocked != null
        && spec.epoch() == blocked.epoch() + 1
        && spec.job().version() == blocked.job().version()) {
      task.suspend(TaskMonitor.describeBlockedCode(blocked, "since epoch " + blocked.epoch()));
    }
  }

  private void restartAfterReturn(TaskHandle task, long startNanos) {
    TaskSpec spec = task.getSpec();
    EventLoop loop = task.getServices().getMainLoop();
    if (task.getBlockedNanos() > 0) {
      loop.schedule(POLL_INTERVAL_NANOS, () -> restartAfterReturn(task, startNanos));
    } else if (blockedSpecs.remove(spec.id(), spec)) {
      timeoutsNanos
          .keySet()
          .removeIf(id -> task.getServices().cluster().findAssignment(id).isEmpty());
      timeoutsNanos.put(spec.id(), 2 * (loop.nowNanos() - startNanos));
      task.getServices().failureReporter().requestNewEpoch(spec.id(), spec.epoch() + 1);
    }
  }
}
