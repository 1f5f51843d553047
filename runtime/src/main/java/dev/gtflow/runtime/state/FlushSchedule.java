package dev.gtflow.runtime.state;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.runtime.run.RunContext;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.concurrent.TimeUnit;

/** Decides when a store needs a flush before the size of its checkpoint log demands one. */
final class FlushSchedule {
  /** A flush is due when at least this many keys, and half of those in memory, are deleted. */
  private static final int MIN_DELETED_KEY_COUNT = 1024;

  /**
   * A flush is due when this many keys are dirty and have entered memory since the last one. Such
   * keys are rarely updated again, so waiting would only lengthen the flush and the replay.
   */
  private static final int MAX_INSERTED_KEY_COUNT = 1 << 17;

  /** A few bytes of changes may delete large runs, whose space only a flush can free. */
  private static final long MAX_UNFLUSHED_NANOS = TimeUnit.SECONDS.toNanos(60);

  /** A large tail is flushed after this time without a section, which then delays nothing. */
  private static final long IDLE_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A successor holds the tail in its memory, beside those of other tasks. */
  private static final int TAIL_DIVISOR = 8;

  /**
   * A store with most of its node's memory may have this fraction of its size. Each flush rewrites
   * the heads of all changed keys, so fewer flushes write less.
   */
  private static final int LARGE_TAIL_DIVISOR = 3;

  /**
   * While the node has free memory, the tail may be this multiple of the rows' size. Deltas are
   * replayed quickly, whereas each flush of a table makes the task write its heads three times: in
   * the run, in a sweep, and in their next updates.
   */
  private static final int ROW_TAIL_FACTOR = 2;

  /**
   * How many more times a head that the runs already had counts toward the size of a flush, which
   * sets the length of the next tail. Its key will probably be logged whole again. Without the
   * weight, those updates alone would start the next flush, and a large table would never get to
   * log deltas.
   */
  private static final int REWRITTEN_HEAD_WEIGHT = 3;

  /**
   * While the node has free memory, such heads beyond {@link #SMALL_HEAD_BYTES} count this much
   * more.
   */
  private static final int LARGE_TABLE_WEIGHT = 2;

  /** Up to this size of the heads, a tail is at most 64 MiB, which a failover replays quickly. */
  private static final long SMALL_HEAD_BYTES = 16 << 20;

  private final KeyedStore store;
  private final RunContext context;
  private boolean isDue;
  private long unflushedBytes;

  /** Whether the tail also has the changes of a flush that is not stored yet. */
  private boolean isFlushing;

  private long flushedInsertionCount;
  private Cancellable idleTimer = Cancellable.NONE;
  private Cancellable ageTimer = Cancellable.NONE;

  FlushSchedule(KeyedStore store, RunContext context) {
    this.store = store;
    this.context = context;
  }

  boolean isDue() {
    // The bound falls with each eviction.
    return isDue || unflushedBytes > getMaxUnflushedBytes();
  }

  /** Returns whether the tail must stop growing until a flush is stored. */
  boolean isTailFull() {
    return unflushedBytes > (isFlushing ? 1 : 2) * getMaxUnflushedBytes();
  }

  /** Returns what a flush's heads of keys that the runs already had add to its cost. */
  long weighRewrittenHeads(long byteCount) {
    long largeBytes =
        store.getNodeMemory().isScarce() ? 0 : Math.max(0, byteCount - SMALL_HEAD_BYTES);
    return REWRITTEN_HEAD_WEIGHT * byteCount + LARGE_TABLE_WEIGHT * largeBytes;
  }

  void requestFlush() {
    isDue = true;
  }

  /** Follows a section or a replay, which has added {@code byteCount} to the tail. */
  void recordChanges(long byteCount) {
    KeyTable table = store.getTable();
    KeyCache cache = store.cache;
    unflushedBytes += byteCount;
    isDue |=
        cache.getDeletedKeyCount() > Math.max(MIN_DELETED_KEY_COUNT, table.getKeyCount() / 2)
            || (table.getInsertionCount() - flushedInsertionCount > MAX_INSERTED_KEY_COUNT
                && cache.getDirtySlots().cardinality() > MAX_INSERTED_KEY_COUNT);

    idleTimer.cancel();
    // A flush also shrinks a table whose keys were deleted before any flush had them.
    if ((unflushedBytes > context.settings().inlineBytes() && !cache.getDirtySlots().isEmpty())
        || table.getSlotLimit() > Math.max(MIN_DELETED_KEY_COUNT, 3L * table.getKeyCount())) {
      idleTimer = context.loop().schedule(IDLE_NANOS, this::requestFlush);
    }
    if (ageTimer.equals(Cancellable.NONE)
        && !cache.getDirtySlots().isEmpty()
        && cache.getStoredKeys().runs().hasStoredRuns()) {
      ageTimer = context.loop().schedule(MAX_UNFLUSHED_NANOS, this::requestFlush);
    }
  }

  void recordFlush() {
    cancelTimers();
    isDue = false;
    isFlushing = true;
    unflushedBytes = 0;
    flushedInsertionCount = store.getTable().getInsertionCount();
  }

  /** Follows the section whose manifest has the last flush. */
  void recordStoredFlush() {
    isFlushing = false;
  }

  void cancelTimers() {
    idleTimer.cancel();
    ageTimer.cancel();
    ageTimer = Cancellable.NONE;
  }

  private long getMaxUnflushedBytes() {
    StateMemory memory = store.getNodeMemory();
    long rowBytes = memory.isScarce() ? 0 : (long) Long.BYTES * store.getTable().rows.length;
    long ownBytes = Math.max(store.getUsedBytes() / LARGE_TAIL_DIVISOR, ROW_TAIL_FACTOR * rowBytes);
    return Math.max(
        memory.getLimitBytes() / TAIL_DIVISOR,
        Math.min(ownBytes, memory.getLimitBytes() / LARGE_TAIL_DIVISOR));
  }
}
