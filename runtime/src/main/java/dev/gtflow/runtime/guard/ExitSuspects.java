package dev.gtflow.runtime.guard;

import dev.gtflow.protocol.cluster.TaskId;
import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The tasks that may be ending this process, and would then end their next owners too.
 *
 * @param isCertain false if the evidence could also point to a job that is only busy
 */
public record ExitSuspects(Set<TaskId> tasks, boolean isCertain) {
  /** Set while {@link HeapRecovery} ends the threads that are the evidence. */
  static volatile @Nullable ExitSuspects beforeEviction;

  /** Blames the task of a thread, if it has one. */
  public static ExitSuspects ofThread(String threadName) {
    return new ExitSuspects(
        listTasks(each -> each.getThread().getName().equals(threadName)), /* isCertain= */ true);
  }

  /**
   * Blames the calls that have filled the heap, or else the job that has allocated most meanwhile.
   */
  public static ExitSuspects ofFullHeap() {
    ExitSuspects recorded = beforeEviction;
    if (recorded != null) {
      return recorded;
    }
    Set<TaskId> abortedTasks = listTasks(thread -> thread.wasAborted);
    if (!abortedTasks.isEmpty()) {
      return new ExitSuspects(abortedTasks, /* isCertain= */ true);
    }
    Set<TaskId> tasks = new HashSet<>(listTasks(thread -> true));
    JobThread.listJobsByAllocation().stream()
        .findFirst()
        .ifPresent(jobId -> tasks.removeIf(task -> task.jobId() != jobId));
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
