package dev.gtflow.runtime.state;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.runtime.run.RunContext;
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
    return Math.max(
        store.getNodeMemory().getLimitBytes() / TAIL_DIVISOR,
        Math.min(store.getUsedBytes(), store.getNodeMemory().getLimitBytes()) / LARGE_TAIL_DIVISOR);
  }
}
