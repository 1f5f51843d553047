package dev.gtflow.runtime.guard;

import dev.gtflow.protocol.cluster.TaskId;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** What {@link HeapWatchdog} knows of one thread that runs job code. */
public final class JobThread {
  /** The count of threads that must abort. Job code reads only this until it is positive. */
  static volatile int abortCount;

  private static final Map<Thread, JobThread> THREADS = new ConcurrentHashMap<>();

  private static volatile boolean isProcessEnding;

  private final Thread thread;

  /** Null if the thread runs no task. */
  volatile @Nullable TaskId task;

  volatile boolean isDefiningJob;

  /** The thread's allocated bytes at the last collection that left half of the heap free. */
  volatile long settledAllocatedBytes;

  /** Whether a call was aborted since that collection. */
  volatile boolean wasAborted;

  /** The size of the largest key table that the present call has reallocated. */
  volatile long resizedTableBytes;

  /** Counts entries into and exits from job code, so it is odd inside. */
  private long transitionCount;

  private @Nullable String abortReason;
  private volatile BooleanSupplier isTaskStopped = () -> false;

  private JobThread(Thread thread) {
    this.thread = thread;
  }

  /** Marks the start of a call that may run job code on the current thread. */
  public static void enterJobCode() {
    if (!THREADS.containsKey(Thread.currentThread())) {
      THREADS.keySet().removeIf(other -> !other.isAlive());
    }
    THREADS.computeIfAbsent(Thread.currentThread(), JobThread::new).setInside(true);
  }

  /** Like {@link #enterJobCode}, for code that builds a job and may load large tables. */
  public static void enterJobDefinition() {
    enterJobCode();
    findCurrent().orElseThrow().isDefiningJob = true;
  }

  /** Like {@link #enterJobCode}, on the thread of {@code task}. */
  public static void enterTaskCode(TaskId task, BooleanSupplier isTaskStopped) {
    while (isProcessEnding) {
      LockSupport.park();
    }
    enterJobCode();
    JobThread current = findCurrent().orElseThrow();
    current.task = task;
    current.isTaskStopped = isTaskStopped;
  }

  /** Blocks a task while the heap is full, and throws if its call must end meanwhile. */
  public static void awaitFreeHeap() {
    if (HeapReserve.mustTasksWait()) {
      findCurrent().filter(current -> current.task != null).ifPresent(JobThread::awaitRecovery);
    }
  }

  /**
   * Precedes the allocation of a larger key table, so that {@link HeapWatchdog} does not attribute
   * its {@code byteCount} to job code.
   */
  public static void recordTableResize(long byteCount) {
    findCurrent()
        .ifPresent(
            current -> current.resizedTableBytes = Math.max(current.resizedTableBytes, byteCount));
  }

  static boolean isProcessEnding() {
    return isProcessEnding;
  }

  /** Returns the job ids, first the one that has allocated most since half of the heap was free. */
  static List<Long> listJobsByAllocation() {
    Map<Long, Long> bytesByJobId = new HashMap<>();
    for (JobThread each : listThreads()) {
      TaskId task = each.task;
      if (task != null && each.thread.isAlive()) {
        bytesByJobId.merge(
            task.jobId(),
            HeapWatchdog.getAllocatedBytes(each.thread) - each.settledAllocatedBytes,
            Long::sum);
      }
    }
    return bytesByJobId.entrySet().stream()
        .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
        .map(Map.Entry::getKey)
        .toList();
  }

  /** Waits for the threads of stopped tasks, whose thread-local values are freed when they end. */
  static void joinStoppedThreads(Duration timeout) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    for (JobThread each : listThreads()) {
      if (each.isTaskStopped.getAsBoolean()) {
        TimeUnit.NANOSECONDS.timedJoin(each.thread, deadlineNanos - System.nanoTime());
      }
    }
  }

  /** Blocks every task at its next call, so that the rest of the heap remains for the main loop. */
  public static void blockAllTasks() {
    isProcessEnding = true;
  }

  public static void leaveJobCode() {
    findCurrent().ifPresent(current -> current.setInside(false));
  }

  static Optional<JobThread> findCurrent() {
    return Optional.ofNullable(THREADS.get(Thread.currentThread()));
  }

  static Collection<JobThread> listThreads() {
    return THREADS.values();
  }

  Thread getThread() {
    return thread;
  }

  /** Returns a number that identifies the present call of job code, or 0 outside job code. */
  synchronized long getCallId() {
    return transitionCount % 2 == 0 ? 0 : transitionCount;
  }

  synchronized Optional<String> findAbortReason() {
    return Optional.ofNullable(abortReason);
  }

  /** Makes every poll throw until the call {@code callId} ends, unless it already has. */
  synchronized void abortCall(long callId, String reason) {
    if (callId == transitionCount && abortReason == null) {
      abortReason = reason;
      wasAborted = true;
      addAbortCount(1);
    }
  }

  private void awaitRecovery() {
    HeapReserve.awaitRecovery(() -> isTaskStopped.getAsBoolean() || findAbortReason().isPresent());
    if (isTaskStopped.getAsBoolean() || findAbortReason().isPresent()) {
      throw findAbortReason()
          .map(JobLimitError::ofAbortedCall)
          .orElseGet(() -> new JobLimitError("the task was stopped on a full heap"));
    }
  }

  private synchronized void setInside(boolean isInside) {
    transitionCount += (getCallId() != 0) == isInside ? 2 : 1;
    if (resizedTableBytes != 0) {
      resizedTableBytes = 0;
    }
    if (abortReason != null) {
      abortReason = null;
      addAbortCount(-1);
    }
  }

  private static synchronized void addAbortCount(int delta) {
    abortCount += delta;
  }
}
