package dev.gtflow.runtime.guard;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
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
  private static final Duration COMPILATION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration COLLECTION_INTERVAL = Duration.ofMillis(250);
  private static final long MAX_HEAP_BYTES = getAllocatableBytes();
  private static final double EXHAUSTED_FRACTION = 0.97;
  private static final long MAX_USED_BYTES = MAX_HEAP_BYTES / 100 * 93;

  /** In its other full collections, the serial collector leaves up to 5% of dead objects. */
  private static final int COLLECTIONS_PER_COMPACTION = 4;

  private static final int MAX_ARRAY_LENGTH = Integer.MAX_VALUE - 8;

  /** These options also act on an {@link OutOfMemoryError} that is caught. */
  private static final boolean HAS_OUT_OF_MEMORY_ACTION =
      Stream.of(
              "ExitOnOutOfMemoryError",
              "CrashOnOutOfMemoryError",
              "HeapDumpOnOutOfMemoryError",
              "OnOutOfMemoryError")
          .anyMatch(HeapRecovery::isOptionSet);

  /** Those of the serial, parallel and G1 collectors. Concurrent ones have no full collections. */
  private static final GarbageCollectorMXBean[] FULL_COLLECTORS =
      ManagementFactory.getGarbageCollectorMXBeans().stream()
          .filter(collector -> collector.getName().matches(".*MarkSweep.*|G1 Old Generation"))
          .toArray(GarbageCollectorMXBean[]::new);

  private static volatile @Nullable Evictor evictor;

  /** The node's side of a recovery. Any thread may call it. */
  public interface Evictor {
    /** Stops the job's local tasks and unloads its code. Returns their keyed state's bytes. */
    CompletableFuture<Long> evictJob(long jobId);

    /** Frees what an evicted job's functions capture, although its threads retain its classes. */
    CompletableFuture<Void> releaseFunctions(long jobId);

    /** Restarts all evicted tasks; job {@code jobId} has held the most, {@code heldBytes}. */
    void restartJobs(long jobId, long heldBytes);
  }

  /** The job that held most, and what remains in the heap. */
  private record Measurement(long jobId, long heldBytes, long remainingBytes) {}

  private final Semaphore requests = new Semaphore(0);
  private final AtomicLong fullCollectionCount = new AtomicLong();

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
    HeapReserve.setCollectionListener(recovery::checkAfterCollection);
    return recovery;
  }

  /** Returns whether a heap with {@code usedBytes} after a full collection needs a recovery. */
  static boolean isExhausted(long usedBytes) {
    return usedBytes - HeapReserve.RESERVE_BYTES / 2 > EXHAUSTED_FRACTION * (double) MAX_HEAP_BYTES;
  }

  /**
   * The notification of a collection must allocate. In a full heap it arrives only a dozen full
   * collections later, so the tasks that cause them make this check too, which allocates nothing.
   */
  private void checkAfterCollection() {
    long count = 0;
    for (GarbageCollectorMXBean collector : FULL_COLLECTORS) {
      count += collector.getCollectionCount();
    }
    if (fullCollectionCount.getAndSet(count) != count && isExhausted(getUsedBytes())) {
      HeapReserve.releaseReserve();
      requestIfNeeded();
    }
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

  static void recoverHeap() throws ExecutionException, InterruptedException, TimeoutException {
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
    List<Long> jobIds = JobThread.listJobsByAllocation();
    Measurement largest =
        findLargestJob(jobIds, usedBytes, COMPILATION_TIMEOUT, "stopping", jobs::evictJob);
    if (largest.remainingBytes() > MAX_USED_BYTES) {
      // This comes last, because the restart of such a job adds a copy of its static fields.
      largest =
          findLargestJob(
              jobIds,
              largest.remainingBytes(),
              Duration.ZERO,
              "releasing the functions of",
              jobId -> jobs.releaseFunctions(jobId).thenApply(ignored -> 0L));
    }
    if (largest.remainingBytes() > MAX_USED_BYTES) {
      throw createFullHeapError();
    }
    ExitSuspects.beforeEviction = null;
    jobs.restartJobs(largest.jobId(), Math.max(0, largest.heldBytes()));
  }

  /** Applies {@code action}, which returns the freed state's bytes, until no job can hold more. */
  private static Measurement findLargestJob(
      List<Long> jobIds,
      long initialBytes,
      Duration compilationTimeout,
      String actionName,
      LongFunction<CompletableFuture<Long>> action)
      throws ExecutionException, InterruptedException, TimeoutException {
    long usedBytes = initialBytes;
    long largestJobId = -1;
    long largestBytes = Long.MIN_VALUE;
    for (long jobId : jobIds) {
      long stateBytes = action.apply(jobId).get(MAIN_LOOP_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      JobThread.joinStoppedThreads(THREAD_EXIT_TIMEOUT);
      // All tasks are blocked, so one wait covers the compilations of every job.
      long remainingBytes =
          collectUntilFree(jobId == jobIds.get(0) ? compilationTimeout : Duration.ZERO);
      long heldBytes = usedBytes - remainingBytes - stateBytes;
      LOG.warn(
          "the heap was full; {} job {} reduced it from {} to {} MiB, with {} MiB of state",
          actionName,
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
    return new Measurement(largestJobId, largestBytes, usedBytes);
  }

  /** A running JIT compilation retains the classes that it inlines, with their static fields. */
  private static long collectUntilFree(Duration timeout) throws InterruptedException {
    long usedBytes = collectGarbage();
    long startNanos = System.nanoTime();
    while (usedBytes > MAX_USED_BYTES
        && !isReserveConsumed(usedBytes)
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      Thread.sleep(COLLECTION_INTERVAL.toMillis());
      usedBytes = collectGarbage();
    }
    return usedBytes;
  }

  /** Returns the strongly reachable bytes, unless the JVM's options prevent that. */
  static long measureLiveBytes() {
    return tryClearSoftReferences() && !isReserveConsumed(getUsedBytes())
        ? getUsedBytes()
        : collectGarbage();
  }

  /** Returns the bytes that remain, which include recently used soft references. */
  static long collectGarbage() {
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

  /** Some collectors count a survivor space in which they never allocate. */
  static long getAllocatableBytes() {
    int jdkVersion = Runtime.version().feature();
    boolean isSerialAffected = jdkVersion == 24 || jdkVersion == 25;
    return Runtime.getRuntime().maxMemory()
        - ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(
                pool ->
                    pool.getName().equals("PS Survivor Space")
                        || (isSerialAffected && pool.getName().equals("Survivor Space")))
            .mapToLong(pool -> pool.getUsage().getMax())
            .sum();
  }

  /** The JVM clears all soft references only before it refuses an allocation. */
  private static boolean tryClearSoftReferences() {
    if (HAS_OUT_OF_MEMORY_ACTION) {
      return false;
    }
    SoftReference<Object> sentinel = new SoftReference<>(new Object());
    try {
      int length = (int) Math.min(MAX_HEAP_BYTES / Long.BYTES, MAX_ARRAY_LENGTH);
      // The reference keeps the compiler from removing the allocation.
      new WeakReference<>(new long[length]).clear();
      return false;
    } catch (OutOfMemoryError expected) {
      return sentinel.refersTo(null);
    }
  }

  private static boolean isOptionSet(String name) {
    String value =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption(name)
            .getValue();
    return !value.isEmpty() && !value.equals("false");
  }

  private static OutOfMemoryError createFullHeapError() {
    return new OutOfMemoryError("the heap of " + (MAX_HEAP_BYTES >> 20) + " MiB is full");
  }
}
