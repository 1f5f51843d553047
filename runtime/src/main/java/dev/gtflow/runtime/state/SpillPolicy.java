package dev.gtflow.runtime.state;

/**
 * Decides what one store spills. A node spills in the order of the cost of reading back: the cells
 * of the store that grows, those of other stores, that store's keys, and then those of the others.
 */
public final class SpillPolicy {
  /** After a sweep that freed too little, the store must first grow by this fraction. */
  private static final int SWEEP_GROWTH_DIVISOR = 256;

  /** Up to this fraction of the limit in excess, keys wait for the cells of other stores. */
  private static final int MAX_DEFERRED_DIVISOR = 10;

  /** At each request for keys, a store gives up at most this fraction. */
  private static final int YIELD_DIVISOR = 16;

  private final KeyedStore store;
  private final StateMemory memory;
  private final ColumnSet columns;

  /** The store's least size since the node last had room. */
  private long settledBytes;

  private long sweptBytes;
  private long reportedFileBytes;
  private long reportedKeyCount;
  private Runnable requestListener = () -> {};
  private volatile boolean mayHaveCells;
  private volatile boolean areKeysRequested;

  SpillPolicy(KeyedStore store, StateMemory memory, ColumnSet columns) {
    this.store = store;
    this.memory = memory;
    this.columns = columns;
  }

  /** {@code listener} runs on another task's thread, and should cause {@link #spillIfUnchanged}. */
  public void setRequestListener(Runnable listener) {
    requestListener = listener;
    memory.spillPolicies.add(this);
  }

  /** Returns what the store has added since its node ran short of memory, and not spilled. */
  public long getGrowthBytes() {
    return store.getUsedBytes() - settledBytes;
  }

  public boolean isDiskWritable() {
    return store.spillFile.isWritable();
  }

  /** A store with changes spills after its next section instead. */
  public void spillIfUnchanged() {
    if (!store.getWriter().hasChanges()) {
      spillState();
    }
  }

  /** Like {@link #spillIfUnchanged}, for a task that cannot continue without memory. */
  public void spillNow() {
    if (!store.getWriter().hasChanges()) {
      spillState(/* mayDeferKeys= */ false);
      if (store.spiller.isSpillNeeded() && isDiskWritable() && getGrowthBytes() > 0) {
        tryRequestSpills(/* includesKeys= */ true);
      }
    }
  }

  /** Like {@link #spillNow}, on a disk that may have room again. */
  public void retrySpill() {
    store.spillFile.checkDisk();
    if (isDiskWritable()) {
      store.keySpiller.index.spillResidentPages();
      store.spiller.permitSweep();
      sweptBytes = 0;
      spillNow();
    }
  }

  void close() {
    memory.spillPolicies.remove(this);
    reportSpilledState(0, 0);
  }

  /** Follows each written, restored or imported section. */
  void spillState() {
    spillState(memory.getExcessBytes() <= memory.getLimitBytes() / MAX_DEFERRED_DIVISOR);
  }

  private void spillState(boolean mayDeferKeys) {
    store.spiller.freeReleasedBlocks();
    store.account.reportBytes();
    if (areKeysRequested) {
      areKeysRequested = false;
      settledBytes -= settledBytes / YIELD_DIVISOR;
      spillKeys();
    }
    // A store that spills keys has few large cells, and a sweep for them is slow.
    boolean hadSpilledKeys = store.keySpiller.hasKeys();
    if (!hadSpilledKeys) {
      spillCells();
    }
    if (store.spiller.isSpillNeeded()
        && !(tryRequestSpills(/* includesKeys= */ false) && mayDeferKeys)) {
      spillKeys();
    }
    if (hadSpilledKeys && getGrowthBytes() > settledBytes / SWEEP_GROWTH_DIVISOR) {
      spillCells();
    }
    store.account.reportBytes();
    if (!memory.isShareNearlyExhausted() || store.getUsedBytes() < settledBytes) {
      settledBytes = store.getUsedBytes();
    }
    mayHaveCells =
        store.getUsedBytes() > 0 && store.spiller.mayHaveCells() && !store.keySpiller.hasKeys();
    reportSpilledState(store.spillFile.getSize(), store.getSpilledKeyCount());
  }

  private void reportSpilledState(long fileBytes, long keyCount) {
    memory.addSpilledBytes(fileBytes - reportedFileBytes);
    memory.addSpilledKeys(keyCount - reportedKeyCount);
    reportedFileBytes = fileBytes;
    reportedKeyCount = keyCount;
  }

  /** An idle task writes no section, so it spills only on request. */
  private boolean tryRequestSpills(boolean includesKeys) {
    boolean hasRequested = false;
    for (SpillPolicy other : memory.spillPolicies) {
      if (!other.equals(this) && (includesKeys || other.mayHaveCells)) {
        other.mayHaveCells = false;
        if (includesKeys) {
          other.areKeysRequested = true;
        }
        other.requestListener.run();
        hasRequested = true;
      }
    }
    return hasRequested;
  }

  private void spillCells() {
    store.spiller.spillCells(columns.cellColumns, store.getTable().getSlotLimit());
  }

  /** Spills only the store's growth, since no other store could use its free slots. */
  private void spillKeys() {
    long usedBytes = store.getUsedBytes();
    long byteCount =
        Math.min(getGrowthBytes(), memory.getExcessBytes() + MemoryAccount.REPORT_STEP_BYTES);
    sweptBytes = Math.min(sweptBytes, usedBytes);
    if (byteCount > 0
        && store.spiller.isSpillNeeded()
        && isDiskWritable()
        && usedBytes - sweptBytes > sweptBytes / SWEEP_GROWTH_DIVISOR) {
      store.keySpiller.spillKeys(byteCount);
      sweptBytes = store.getUsedBytes() > usedBytes - byteCount ? store.getUsedBytes() : 0;
    }
  }
}
