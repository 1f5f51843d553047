package dev.gtflow.runtime.guard;

import dev.gtflow.protocol.cluster.TaskId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The tasks that may be ending this process, and would then end their next owners too.
 *
 * @param isCertain false if the evidence could also point to a job that is only busy
 */
public record ExitSuspects(Set<TaskId> tasks, boolean isCertain) {
  /** Blames the task of {@code thread}, if it has one. */
  public static ExitSuspects ofThread(Thread thread) {
    return new ExitSuspects(
        listTasks(each -> each.getThread().equals(thread)), /* isCertain= */ true);
  }

  /**
   * Blames the calls that have filled the heap, or else the job that has allocated most meanwhile.
   */
  public static ExitSuspects ofFullHeap() {
    Set<TaskId> abortedTasks = listTasks(thread -> thread.wasAborted);
    if (!abortedTasks.isEmpty()) {
      return new ExitSuspects(abortedTasks, /* isCertain= */ true);
    }
    Map<Long, Long> bytesByJobId = new HashMap<>();
    for (JobThread thread : JobThread.listThreads()) {
      TaskId task = thread.task;
      if (task != null && thread.getThread().isAlive()) {
        bytesByJobId.merge(
            task.jobId(),
            HeapWatchdog.getAllocatedBytes(thread.getThread()) - thread.settledAllocatedBytes,
            Long::sum);
      }
    }
    Set<TaskId> tasks = new HashSet<>(listTasks(thread -> true));
    bytesByJobId.entrySet().stream()
        .max(Map.Entry.comparingByValue())
        .ifPresent(job -> tasks.removeIf(task -> task.jobId() != job.getKey()));
    return new ExitSuspects(tasks, /* isCertain= */ false);
  }

  private static Set<TaskId> listTasks(Predicate<JobThread> isSuspected) {
    return JobThread.listThreads().stream()
        .filter(thread -> thread.getThread().isAlive())
        .filter(isSuspected)
        .map(thread -> thread.task)
        .filter(Objects::nonNull)
        .collect(Collectors.toSet());
  }
}
