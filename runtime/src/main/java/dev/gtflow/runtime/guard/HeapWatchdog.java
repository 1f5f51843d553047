package dev.gtflow.runtime.guard;

import com.sun.management.GarbageCollectionNotificationInfo;
import com.sun.management.ThreadMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import javax.management.Notification;
import javax.management.NotificationEmitter;
import javax.management.openmbean.CompositeData;

/**
 * After each garbage collection, aborts a call of job code that keeps filling the heap. Left alone
 * it would end this node, and then each node that its task moves to.
 */
public final class HeapWatchdog {
  /** One call may retain this part of the heap that was free when it was first seen. */
  private static final double MAX_RETAINED_FRACTION = 0.25;

  private static final double MAX_DEFINITION_FRACTION = 0.5;
  private static final double EXHAUSTED_FRACTION = 0.97;

  /** The heap in use and the thread's allocated bytes, at the first collection during a call. */
  private record Baseline(long callId, long usedBytes, long allocatedBytes) {}

  private final long maxHeapBytes;
  private final ToLongFunction<Thread> allocatedBytesOf;
  private Map<JobThread, Baseline> baselines = Map.of();
  private long collectionCount;

  HeapWatchdog(long maxHeapBytes, ToLongFunction<Thread> allocatedBytesOf) {
    this.maxHeapBytes = maxHeapBytes;
    this.allocatedBytesOf = allocatedBytesOf;
  }

  /**
   * Watches this JVM.
   *
   * @param haltHandler runs if {@link HeapRecovery} cannot free a full heap
   */
  public static void startWatching(Consumer<Throwable> haltHandler) {
    HeapRecovery recovery = HeapRecovery.startThread(haltHandler);
    HeapWatchdog watchdog =
        new HeapWatchdog(Runtime.getRuntime().maxMemory(), HeapWatchdog::getAllocatedBytes);
    List<String> heapPools =
        ManagementFactory.getMemoryPoolMXBeans().stream()
            .filter(pool -> pool.getType() == MemoryType.HEAP)
            .map(MemoryPoolMXBean::getName)
            .toList();
    for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
      ((NotificationEmitter) collector)
          .addNotificationListener(
              (notification, unused) ->
                  watchdog.handleCollection(notification, heapPools, recovery),
              null,
              null);
    }
  }

  @SuppressWarnings("deprecation") // Thread.threadId needs Java 19.
  static long getAllocatedBytes(Thread thread) {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean())
        .getThreadAllocatedBytes(thread.getId());
  }

  /**
   * A thread is blamed only for growth that its own allocations during the same call can explain.
   */
  void checkThreads(long usedBytes) {
    Map<JobThread, Baseline> current = new HashMap<>();
    for (JobThread thread : JobThread.listThreads()) {
      if (usedBytes < maxHeapBytes / 2) {
        thread.settledAllocatedBytes = allocatedBytesOf.applyAsLong(thread.getThread());
        thread.wasAborted = thread.findAbortReason().isPresent();
      }
      long callId = thread.getCallId();
      if (callId == 0) {
        continue;
      }
      long allocatedBytes = allocatedBytesOf.applyAsLong(thread.getThread());
      Baseline baseline = baselines.get(thread);
      if (baseline == null || baseline.callId() != callId || usedBytes < baseline.usedBytes()) {
        baseline = new Baseline(callId, usedBytes, allocatedBytes);
      }
      current.put(thread, baseline);
      long retainedBytes =
          Math.min(usedBytes - baseline.usedBytes(), allocatedBytes - baseline.allocatedBytes());
      // Old garbage counts as used, so the free part alone can be arbitrarily small.
      long freeBytes = Math.max(maxHeapBytes - baseline.usedBytes(), maxHeapBytes / 2);
      double maxFraction = thread.isDefiningJob ? MAX_DEFINITION_FRACTION : MAX_RETAINED_FRACTION;
      if (retainedBytes > maxFraction * (double) freeBytes) {
        thread.abortCall(
            callId,
            "job code has filled %d MiB of the heap of %d MiB without returning"
                .formatted(retainedBytes >> 20, maxHeapBytes >> 20));
      }
    }
    baselines = current;
  }

  /**
   * An operator may hold as much as is free, and always a quarter of the heap, which another job
   * may have filled. After a young collection, garbage hides some of the free part.
   */
  void publishLimit(long usedBytes, boolean isFullCollection) {
    long freeBytes = maxHeapBytes - usedBytes;
    long limitBytes = Math.max(isFullCollection ? freeBytes : 3 * freeBytes, maxHeapBytes / 4);
    LeakDetector.currentLimit =
        limitBytes < usedBytes ? new LeakDetector.Limit(collectionCount++, limitBytes) : null;
  }

  private void handleCollection(
      Notification notification, List<String> heapPools, HeapRecovery recovery) {
    GarbageCollectionNotificationInfo collection =
        GarbageCollectionNotificationInfo.from((CompositeData) notification.getUserData());
    long usedBytes =
        collection.getGcInfo().getMemoryUsageAfterGc().entrySet().stream()
            .filter(pool -> heapPools.contains(pool.getKey()))
            .mapToLong(pool -> pool.getValue().getUsed())
            .sum();
    boolean isFullCollection = collection.getGcAction().contains("major");
    if (isFullCollection
        && usedBytes - HeapReserve.RESERVE_BYTES / 2 > EXHAUSTED_FRACTION * (double) maxHeapBytes) {
      HeapReserve.releaseReserve();
    }
    if (usedBytes > 0) {
      // The pauses of a concurrent collector report no usage.
      checkThreads(usedBytes);
      publishLimit(usedBytes, isFullCollection);
    }
    recovery.requestIfNeeded();
  }
}
