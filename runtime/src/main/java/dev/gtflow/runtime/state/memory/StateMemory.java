package dev.gtflow.runtime.state.memory;

import dev.gtflow.runtime.run.compaction.RunSettings;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArraySet;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The estimated heap bytes of all keyed state on one node, and their limit, as one job sees them.
 * Thread-safe.
 */
public final class StateMemory {
  /** Jobs within their share may exceed the limit by this fraction of it. */
  private static final int OVERDRAFT_DIVISOR = 4;

  /** Stores evict at least this fraction of the limit below it. */
  public static final int HEADROOM_DIVISOR = 8;

  /** A smaller cache would leave no room for the changes between two flushes. */
  private static final int MIN_CACHE_DIVISOR = 4;

  private static final int MIN_INLINE_DIVISOR = 64;
  private static final int INPUT_RESERVE_DIVISOR = 128;

  /** A checkpoint holds about four copies of its bytes until it is durable. */
  private static final int ALLOWANCE_DIVISOR = 12;

  /**
   * The copies of a value while it is encoded, logged and flushed. One of 13% of a heap filled it.
   */
  private static final int COPIES_PER_LARGE_VALUE = 8;

  private final Set<EvictableStore> stores;

  private final long limitBytes;
  private final AtomicLong usedBytes;
  private final AtomicLong uncommittedBytes;
  private final AtomicLong largeValueBytes;

  /** The input that tasks store during a reconfiguration. It is part of {@link #usedBytes}. */
  private final AtomicLong backlogBytes;

  /** The size above which stores evict. */
  private final AtomicLong cacheBytes;

  private final Map<String, Long> bytesByJob;
  private final String jobName;

  public StateMemory(long limitBytes) {
    this.limitBytes = limitBytes;
    usedBytes = new AtomicLong();
    uncommittedBytes = new AtomicLong();
    largeValueBytes = new AtomicLong();
    backlogBytes = new AtomicLong();
    cacheBytes = new AtomicLong(limitBytes - limitBytes / HEADROOM_DIVISOR);
    stores = new CopyOnWriteArraySet<>();
    bytesByJob = new ConcurrentSkipListMap<>();
    jobName = "";
  }

  private StateMemory(StateMemory shared, String jobName) {
    limitBytes = shared.limitBytes;
    usedBytes = shared.usedBytes;
    uncommittedBytes = shared.uncommittedBytes;
    largeValueBytes = shared.largeValueBytes;
    backlogBytes = shared.backlogBytes;
    cacheBytes = shared.cacheBytes;
    stores = shared.stores;
    bytesByJob = shared.bytesByJob;
    this.jobName = jobName;
  }

  /** Returns a view of the same memory whose use counts toward the share of a job. */
  public StateMemory forJob(String name) {
    return new StateMemory(this, name);
  }

  /** Returns the node's open stores. Each adds and removes itself. */
  public Set<EvictableStore> getStores() {
    return stores;
  }

  /** Returns {@code settings} for a new store. Its inline runs will stay in memory. */
  public RunSettings limitInlineRuns(RunSettings settings) {
    return settings.withInlineBytes(
        Math.min(settings.inlineBytes(), limitBytes / MIN_INLINE_DIVISOR));
  }

  /**
   * Returns one store's bound on its inline runs, its recent pages, its uncommitted changes, and
   * its growth above the limit. Any bound that a task has by itself must fall as the node gets more
   * tasks.
   */
  public long getAllowanceBytes() {
    return limitBytes / ALLOWANCE_DIVISOR / Math.max(1, stores.size());
  }

  /** Returns what each input may still add above the limit, so that none can block another. */
  public long getInputReserveBytes() {
    return Math.min(limitBytes / INPUT_RESERVE_DIVISOR, getAllowanceBytes());
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getCacheBytes() {
    return cacheBytes.get();
  }

  /** Sets the size above which stores evict, within bounds that follow from the limit. */
  public void setCacheBytes(long byteCount) {
    cacheBytes.set(
        Math.max(
            limitBytes / MIN_CACHE_DIVISOR,
            Math.min(byteCount, limitBytes - limitBytes / HEADROOM_DIVISOR)));
    if (byteCount < limitBytes - limitBytes / HEADROOM_DIVISOR && getExcessBytes() > 0) {
      // Idle tasks would not notice.
      stores.forEach(EvictableStore::requestEviction);
    }
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getJobBytes(String name) {
    return bytesByJob.getOrDefault(name, 0L);
  }

  public boolean isExhausted() {
    return usedBytes.get() > limitBytes;
  }

  /**
   * Returns whether this job's state must stop growing. A job may use any free memory, but when
   * there is none, only those above an equal share pause at once.
   */
  public boolean isShareExhausted() {
    return exceedsShare(limitBytes);
  }

  /** Returns whether more state would soon make tasks evict keys. */
  public boolean isScarce() {
    return getExcessBytes() > -limitBytes / HEADROOM_DIVISOR;
  }

  /** Leaves room for the changes of one checkpoint, and for a flush until it is stored. */
  public boolean isShareNearlyExhausted() {
    return exceedsShare(limitBytes - limitBytes / HEADROOM_DIVISOR);
  }

  /** Returns how far the node is above the size at which it evicts keys; negative below that. */
  public long getExcessBytes() {
    return usedBytes.get() - cacheBytes.get();
  }

  /** State and the copies of each store's largest value may take 7/4 of the limit together. */
  boolean tryAddLargeValueBytes(long byteCount) {
    long copyBytes = COPIES_PER_LARGE_VALUE * largeValueBytes.addAndGet(byteCount);
    boolean hasRoom = usedBytes.get() + copyBytes - limitBytes <= limitBytes / 4 * 3;
    if (!hasRoom) {
      removeLargeValueBytes(byteCount);
    }
    return hasRoom;
  }

  void removeLargeValueBytes(long byteCount) {
    largeValueBytes.addAndGet(-byteCount);
  }

  private boolean exceedsShare(long maxBytes) {
    return usedBytes.get() > maxBytes
        && (getJobBytes(jobName) > maxBytes / Math.max(1, bytesByJob.size())
            || usedBytes.get() - maxBytes > maxBytes / OVERDRAFT_DIVISOR);
  }

  /** Returns the stall cause of an input that the limit has paused. */
  public String describeLimit() {
    return "keyed state uses "
        + usedBytes.get()
        + " bytes on this node, above the limit of "
        + limitBytes
        + bytesByJob.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(job -> ", and job \"%s\" has %d of them".formatted(job.getKey(), job.getValue()))
            .orElse("")
        + "; add nodes or raise the heap size";
  }

  /** Returns the sum of all {@link UncommittedChanges} of the node. */
  AtomicLong getUncommittedBytes() {
    return uncommittedBytes;
  }

  /**
   * Returns whether a backlog may grow. It displaces cached keys, down to the least cache size, and
   * stops in the middle of the headroom above the caches, so that it pauses no other task.
   */
  public boolean hasBacklogCapacity() {
    return backlogBytes.get() < limitBytes - limitBytes / MIN_CACHE_DIVISOR
        && usedBytes.get() < limitBytes - limitBytes / HEADROOM_DIVISOR / 2;
  }

  public void addBacklogBytes(long byteCount) {
    backlogBytes.addAndGet(byteCount);
    addBytes(byteCount);
  }

  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    if (byteCount != 0) {
      bytesByJob.merge(
          jobName, byteCount, (first, second) -> first + second == 0 ? null : first + second);
    }
  }
}
