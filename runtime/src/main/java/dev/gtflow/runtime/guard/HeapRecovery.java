package dev.gtflow.runtime.guard;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Frees a full heap by stopping one job after another on this node. What each stop frees shows
 * which job held the memory, wherever its code kept it. See journal/bug-leak-over-many-tasks.md.
 */
public final class HeapRecovery {
  private static final Logger LOG = LoggerFactory.getLogger(HeapRecovery.class);
  private static final Duration MAIN_LOOP_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration THREAD_EXIT_TIMEOUT = Duration.ofMillis(500);
  private static final long MAX_HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final long MAX_USED_BYTES = MAX_HEAP_BYTES / 100 * 93;

  /** In its other full collections, the serial collector leaves up to 5% of dead objects. */
  private static final int COLLECTIONS_PER_COMPACTION = 4;

  private static volatile @Nullable Evictor evictor;

  /** The node's side of a recovery. Any thread may call it. */
  public interface Evictor {
    /** Stops the job's local tasks and unloads its code. Returns their keyed state's bytes. */
    CompletableFuture<Long> evictJob(long jobId);

    /** Restarts all evicted tasks; job {@code jobId} has held the most, {@code heldBytes}. */
    void restartJobs(long jobId, long heldBytes);
  }

  private final Semaphore requests = new Semaphore(0);

  private HeapRecovery() {}

  public static void setEvictor(Evictor newEvictor) {
    evictor = newEvictor;
  }

  /** Allocates the reserve. {@code haltHandler} runs if a recovery fails. */
  static HeapRecovery startThread(Consumer<Throwable> haltHandler) {
    HeapReserve.allocateReserve();
    HeapRecovery recovery = new HeapRecovery();
    Thread thread = new Thread(() -> recovery.serveRequests(haltHandler), "gtflow-heap-recovery");
    thread.setDaemon(true);
    thread.start();
    return recovery;
  }

  void requestIfNeeded() {
    if (HeapReserve.isReleased()) {
      requests.release();
    }
  }

  private void serveRequests(Consumer<Throwable> haltHandler) {
    try {
      while (true) {
        requests.acquire();
        if (HeapReserve.isReleased() && !JobThread.isProcessEnding()) {
          recoverHeap();
          HeapReserve.allocateReserve();
        }
      }
    } catch (Exception | Error e) {
      haltHandler.accept(e);
    }
  }

  private static void recoverHeap()
      throws ExecutionException, InterruptedException, TimeoutException {
    // An aborted call frees its memory by itself, and its failure names the record.
    for (int waitedMillis = 0;
        JobThread.abortCount > 0 && waitedMillis < THREAD_EXIT_TIMEOUT.toMillis();
        waitedMillis++) {
      Thread.sleep(1);
    }
    // The JVM also releases the reserve for its age, or before it refuses one oversized array.
    long usedBytes = getUsedBytes() <= MAX_USED_BYTES ? 0 : measureLiveBytes();
    if (usedBytes <= MAX_USED_BYTES) {
      return;
    }
    Evictor jobs = evictor;
    // With the reserve consumed, any thread may have lost an OutOfMemoryError in a future.
    if (jobs == null || isReserveConsumed(usedBytes)) {
      throw createFullHeapError();
    }
    ExitSuspects.beforeEviction = ExitSuspects.ofFullHeap();
    long largestJobId = -1;
    long largestBytes = Long.MIN_VALUE;
    for (long jobId : JobThread.listJobsByAllocation()) {
      long stateBytes = jobs.evictJob(jobId).get(MAIN_LOOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      JobThread.joinStoppedThreads(THREAD_EXIT_TIMEOUT);
      long remainingBytes = measureLiveBytes();
      long heldBytes = usedBytes - remainingBytes - stateBytes;
      LOG.warn(
          "the heap was full; stopping job {} reduced it from {} to {} MiB, with {} MiB of state",
          jobId,
          usedBytes >> 20,
          remainingBytes >> 20,
          stateBytes >> 20);
      usedBytes = remainingBytes;
      if (heldBytes > largestBytes) {
        largestJobId = jobId;
        largestBytes = heldBytes;
      }
      if (largestBytes >= usedBytes) {
        break;
      }
    }
    if (usedBytes > MAX_USED_BYTES) {
      throw createFullHeapError();
    }
    ExitSuspects.beforeEviction = null;
    jobs.restartJobs(largestJobId, Math.max(0, largestBytes));
  }

  static long measureLiveBytes() {
    int collectionCount = 0;
    long usedBytes;
    do {
      System.gc();
      usedBytes = getUsedBytes();
    } while (isReserveConsumed(usedBytes) && ++collectionCount < COLLECTIONS_PER_COMPACTION);
    return usedBytes;
  }

  static boolean isReserveConsumed(long usedBytes) {
    return MAX_HEAP_BYTES - usedBytes < HeapReserve.RESERVE_BYTES / 8;
  }

  static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }

  private static OutOfMemoryError createFullHeapError() {
    return new OutOfMemoryError("the heap of " + (MAX_HEAP_BYTES >> 20) + " MiB is full");
  }
}
