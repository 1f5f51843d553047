package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.JobState;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.monitor.TaskState;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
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
        && isReplaceable(task)
        && !spec.equals(blockedSpecs.put(spec.id(), spec))) {
      task.getServices().failureReporter().requestNewEpoch(spec.id(), spec.epoch());
      restartAfterReturn(
          task, task.getServices().getMainLoop().nowNanos() - task.getBlockedNanos());
    }
  }

  /** Returns a cause if {@code spec} replaces a blocked epoch. */
  Optional<String> findSuspensionCause(TaskSpec spec) {
    return Optional.ofNullable(blockedSpecs.get(spec.id()))
        .filter(spec::isNextEpochOf)
        .map(blocked -> TaskMonitor.describeBlockedCode(blocked, "since epoch " + blocked.epoch()));
  }

  /** A suspension during a reconfiguration would abandon it, also if a factory is only slow. */
  private static boolean isReplaceable(TaskHandle task) {
    TaskState state = task.getStatus().state();
    return state == TaskState.RUNNING
        || (state == TaskState.RESTORING && task.getSpec().job().state() == JobState.RUNNING);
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
