package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.memory.StateMemory.HEADROOM_DIVISOR;

import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.state.memory.EvictableStore;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Keeps a node's stores within its state limit. The largest stores evict their clean keys, by the
 * CLOCK algorithm, and flush when those do not suffice.
 */
final class KeyEvictor implements EvictableStore {
  /** Each eviction frees this fraction of the limit in advance, so that evictions are rare. */
  private static final int SLACK_DIVISOR = 64;

  /** At an excess of this fraction of the limit, every store evicts, and recency is ignored. */
  private static final int URGENT_DIVISOR = 32;

  /** A store below this fraction of the limit would free too little by a flush. */
  private static final int MIN_FLUSH_DIVISOR = 256;

  /** Entries of this fraction of the limit are flushed and stored before any head is evicted. */
  private static final int ENTRY_FLUSH_DIVISOR = 12;

  /** The golden ratio spreads the hand's starts evenly. */
  private static final double HAND_STRIDE = 0.618;

  private final KeyedStore store;
  private final KeyCache cache;
  private final ColumnSet columns;
  private final StateMemory memory;

  /** The slots that were used since the clock's hand has passed them. */
  private final BitSet recentSlots = new BitSet();

  private int nextSlot;

  private volatile long pendingEntryBytes;

  /** The part of {@link #pendingEntryBytes} that belongs to the flush that is being stored. */
  private long storingEntryBytes;

  /** Whether all clean keys have been evicted, which only a section or a flush can change. */
  private boolean isExhausted;

  /** Whether this store has asked all others to evict, since its last section. */
  private boolean hasAskedAllStores;

  private Runnable wakeUp = () -> {};
  private volatile boolean isWakeUpPending;

  KeyEvictor(KeyedStore store, KeyCache cache, ColumnSet columns) {
    this.store = store;
    this.cache = cache;
    this.columns = columns;
    memory = store.getNodeMemory();
    memory.getStores().add(this);
  }

  /** {@code action} runs on another task's thread, and should cause {@link #tryFreeMemory}. */
  void setWakeUp(Runnable action) {
    wakeUp = action;
  }

  void close() {
    memory.getStores().remove(this);
  }

  /** Follows a section, or a flush, which has released {@code usedSlots}. */
  void recordUse(BitSet usedSlots) {
    recentSlots.or(usedSlots);
    hasAskedAllStores = false;
    isExhausted = false;
    updatePendingEntryBytes();
  }

  /** Precedes a flush. */
  void recordFlush() {
    storingEntryBytes = updatePendingEntryBytes();
    columns.cellColumns.forEach(CellColumn::recordFlush);
  }

  void recordStoredFlush() {
    storingEntryBytes = 0;
    updatePendingEntryBytes();
  }

  /** Evicts keys if memory is short, and returns false if a flush should free more. */
  boolean tryFreeMemory(long evictableBytes) {
    if (isWakeUpPending) {
      isWakeUpPending = false;
    }
    if (memory.getExcessBytes() <= 0) {
      return true;
    }
    long unflushedEntryBytes = updatePendingEntryBytes();
    store.account.reportBytes();
    long limitBytes = memory.getLimitBytes();
    boolean isUrgent = memory.getExcessBytes() > limitBytes / URGENT_DIVISOR;
    EvictableStore largest = findLargestStore();
    if (2 * getReportedBytes() < largest.getReportedBytes() && !isUrgent) {
      largest.requestEviction();
      return true;
    }
    long startBytes = store.getUsedBytes();
    long targetBytes = startBytes - memory.getExcessBytes() - limitBytes / SLACK_DIVISOR;
    if (!isExhausted) {
      int sweepCount = isUrgent || cache.getDirtySlots().isEmpty() ? 2 : 1;
      // A byte of a head saves far more reads than a byte of a large collection.
      for (int sweep = 0; sweep < sweepCount; sweep++) {
        columns.cellColumns.forEach(column -> column.evictEntries(targetBytes));
      }
      store.account.reportBytes();
      if (evictableBytes > 0
          && memory.getExcessBytes() <= limitBytes / HEADROOM_DIVISOR
          && sumPendingEntryBytes() > limitBytes / ENTRY_FLUSH_DIVISOR) {
        // The stores with the most such entries flush.
        return memory.getExcessBytes() <= 0
            || memory.getStores().stream()
                .anyMatch(other -> other.getPendingEntryBytes() > 2 * unflushedEntryBytes);
      }
      for (int sweep = 0; sweep < sweepCount; sweep++) {
        evictKeys(targetBytes);
      }
      isExhausted = store.getUsedBytes() > targetBytes;
      store.account.reportBytes();
    }
    if (memory.getExcessBytes() <= 0) {
      return true;
    }
    if (memory.isExhausted() && !hasAskedAllStores) {
      // Many idle stores may together hold more than the largest one.
      hasAskedAllStores = true;
      memory.getStores().stream()
          .filter(other -> !other.equals(this))
          .forEach(EvictableStore::requestEviction);
    } else if (!largest.equals(this)) {
      largest.requestEviction();
    }
    return evictableBytes - (startBytes - store.getUsedBytes()) <= limitBytes / MIN_FLUSH_DIVISOR;
  }

  /**
   * Shrinks the arrays of a table that is mostly empty, and returns whether it has. It evicts the
   * keys of the high slots, so it must follow a flush.
   */
  boolean tryShrinkTable() {
    KeyTable table = store.getTable();
    if (table.getKeyCount() == 0) {
      store.getWriter().forgetRows();
    }
    int slotLimit =
        Math.max(KeyTable.MIN_SHRINKING_SLOT_COUNT, table.getKeyCount() + table.getKeyCount() / 4);
    boolean isUrgent = table.computeUnusedBytes() > 0 && memory.isScarce();
    if (table.getSlotLimit() <= slotLimit || (table.getSlotLimit() < 2 * slotLimit && !isUrgent)) {
      return false;
    }
    List<Text> pinnedKeys = new ArrayList<>();
    for (int slot = slotLimit; slot < table.getSlotLimit(); slot++) {
      if (table.isOccupied(slot)) {
        if (cache.isPinned(slot)) {
          pinnedKeys.add(table.getKey(slot).copy());
        }
        cache.evictKey(slot);
      }
    }
    store.trimSlots(slotLimit);
    cache.timerIndexes.forEach(index -> index.trimSlots(slotLimit));
    cache.loadKeys(pinnedKeys);
    return true;
  }

  /** Sweeps the slots at most once. It expects a flush to free the table's unused arrays. */
  private void evictKeys(long targetBytes) {
    int slotLimit = store.getTable().getSlotLimit();
    // Keys that are used in turn got their slots in that order. A hand that continued where it had
    // stopped would evict the keys that are needed next.
    nextSlot = (int) ((nextSlot + (long) (HAND_STRIDE * slotLimit)) % Math.max(1, slotLimit));
    for (int remaining = slotLimit;
        remaining > 0 && store.getUsedBytes() - store.getTable().computeUnusedBytes() > targetBytes;
        remaining--) {
      int slot = nextSlot % slotLimit;
      nextSlot = slot + 1;
      if (!cache.canEvictKey(slot)) {
        continue;
      }
      if (recentSlots.get(slot)) {
        recentSlots.clear(slot);
      } else if (!cache.isPinned(slot)) {
        cache.evictKey(slot);
      }
    }
  }

  private EvictableStore findLargestStore() {
    EvictableStore largest = this;
    for (EvictableStore other : memory.getStores()) {
      largest = other.getReportedBytes() > largest.getReportedBytes() ? other : largest;
    }
    return largest;
  }

  @Override
  public long getPendingEntryBytes() {
    return pendingEntryBytes;
  }

  @Override
  public long getReportedBytes() {
    return store.account.getReportedBytes();
  }

  /** Returns the unflushed part. */
  private long updatePendingEntryBytes() {
    long unflushedBytes = 0;
    for (CellColumn column : columns.cellColumns) {
      unflushedBytes += column.getUnflushedEntryBytes();
    }
    pendingEntryBytes = unflushedBytes + storingEntryBytes;
    return unflushedBytes;
  }

  private long sumPendingEntryBytes() {
    return memory.getStores().stream().mapToLong(EvictableStore::getPendingEntryBytes).sum();
  }

  @Override
  public void requestEviction() {
    if (!isWakeUpPending) {
      isWakeUpPending = true;
      wakeUp.run();
    }
  }
}
