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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

  /** The heap in use, its keyed state, and the thread's allocated bytes, early in a call. */
  private record Baseline(long callId, long usedBytes, long stateBytes, long allocatedBytes) {}

  private static volatile LongSupplier stateBytesSource = () -> 0;
  private static volatile BiConsumer<Long, Boolean> collectionListener = (usedBytes, isFull) -> {};

  private final long maxHeapBytes;
  private final ToLongFunction<Thread> allocatedBytesOf;
  private Map<JobThread, Baseline> baselines = Map.of();
  private long collectionCount;

  /** Notifications of earlier collections may precede that of a requested one. */
  private boolean isCollectionPending;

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
        new HeapWatchdog(HeapRecovery.getAllocatableBytes(), HeapWatchdog::getAllocatedBytes);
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

  /**
   * {@code listener} gets the heap in use after each collection, and whether that was a full one.
   */
  public static void setCollectionListener(BiConsumer<Long, Boolean> listener) {
    collectionListener = listener;
  }

  public static void setStateBytesSource(LongSupplier source) {
    stateBytesSource = source;
  }

  @SuppressWarnings("deprecation") // Thread.threadId needs Java 19.
  static long getAllocatedBytes(Thread thread) {
    return ((ThreadMXBean) ManagementFactory.getThreadMXBean())
        .getThreadAllocatedBytes(thread.getId());
  }

  /**
   * A thread is blamed only for growth that its own allocations during the same call can explain,
   * and keyed state cannot. Since a call may allocate only garbage, a full collection must also
   * leave over half of the heap in use.
   *
   * @return whether a full collection is needed to decide
   */
  boolean checkThreads(long usedBytes, long stateBytes, boolean isFullCollection) {
    boolean needsFullCollection = false;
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
        baseline = new Baseline(callId, usedBytes, stateBytes, allocatedBytes);
      }
      current.put(thread, baseline);
      long growthBytes =
          usedBytes - baseline.usedBytes() - Math.max(0, stateBytes - baseline.stateBytes());
      long retainedBytes =
          Math.min(
              growthBytes, allocatedBytes - baseline.allocatedBytes() - thread.resizedTableBytes);
      // Old garbage counts as used, so the free part alone can be arbitrarily small.
      long freeBytes = Math.max(maxHeapBytes - baseline.usedBytes(), maxHeapBytes / 2);
      double maxFraction = thread.isDefiningJob ? MAX_DEFINITION_FRACTION : MAX_RETAINED_FRACTION;
      boolean isSuspected =
          retainedBytes > maxFraction * (double) freeBytes && usedBytes >= maxHeapBytes / 2;
      needsFullCollection |= isSuspected && !isFullCollection && thread.findAbortReason().isEmpty();
      if (isSuspected && isFullCollection) {
        thread.abortCall(
            callId,
            "job code has filled %d MiB of the heap of %d MiB without returning"
                .formatted(retainedBytes >> 20, maxHeapBytes >> 20));
      }
    }
    baselines = current;
    return needsFullCollection;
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
    if (isFullCollection && HeapRecovery.isExhausted(usedBytes)) {
      HeapReserve.releaseReserve();
    }
    if (usedBytes > 0) {
      // The pauses of a concurrent collector report no usage.
      publishLimit(usedBytes, isFullCollection);
      collectionListener.accept(usedBytes, isFullCollection);
      isCollectionPending &= !isFullCollection;
      if (checkThreads(usedBytes, stateBytesSource.getAsLong(), isFullCollection)
          && !isCollectionPending
          // After a failed promotion, a full collection has already run, and its notification
          // follows.
          && HeapRecovery.getUsedBytes() >= usedBytes / 10 * 9) {
        isCollectionPending = true;
        System.gc();
      }
    }
    recovery.requestIfNeeded();
  }
}
