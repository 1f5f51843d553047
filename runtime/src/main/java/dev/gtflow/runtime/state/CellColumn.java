package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Encoder;
import dev.gtflow.runtime.state.table.SlotSet;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A column whose content for a key, its <em>cell</em>, lies outside the key's row. It tracks its
 * changed slots, and writes an update for each.
 */
abstract class CellColumn implements Column {
  final KeyedStore store;
  private final SlotSet changedSlots = new SlotSet();

  private final AtomicLong totalSize = new AtomicLong();
  private @Nullable Runnable activation;

  CellColumn(KeyedStore store) {
    this.store = store;
  }

  abstract void writeCell(int slot, boolean isFull, Encoder encoder);

  /** Loads the content of the slots into the cache, and returns an arbitrary sum of it. */
  long prefetchCells(int[] slots, int slotCount) {
    return 0;
  }

  /** Like {@link #prefetchCells}, for slots that are about to be written. */
  long prefetchChanges(int[] slots, int slotCount) {
    return 0;
  }

  /** Returns the entry count of a list or map column, over all keys. Any thread may call this. */
  final long getTotalSize() {
    return totalSize.get();
  }

  final void addToTotalSize(long amount) {
    totalSize.setOpaque(totalSize.getPlain() + amount);
  }

  /** Returns whether a full update must include this column. */
  boolean hasContent(int slot) {
    return !isEmpty(slot);
  }

  /** Returns whether the slot holds state of the whole task, so that it must stay in memory. */
  boolean pinsKey(int slot) {
    return false;
  }

  /** Frees copies of what runs hold, while the store uses more than {@code targetBytes}. */
  void evictEntries(long targetBytes) {}

  /** Returns about how much more {@link #evictEntries} could free after a flush. */
  long getUnflushedEntryBytes() {
    return 0;
  }

  void recordFlush() {}

  /** Frees the memory of the slots from {@code slotLimit} on, which are all free. */
  void trimSlots(int slotLimit) {}

  /** Keeps this column out of its store until {@link #activate} runs {@code action}. */
  final void deferActivation(Runnable action) {
    activation = action;
  }

  final void activate() {
    if (activation != null) {
      activation.run();
      activation = null;
    }
  }

  final void markChanged(int slot) {
    activate();
    changedSlots.add(slot);
    store.markCellChanged(slot);
  }

  final boolean hasChanges(int slot) {
    return changedSlots.contains(slot);
  }

  @Override
  public final void writeUpdate(int slot, boolean isFull, Encoder encoder) {
    changedSlots.remove(slot);
    writeCell(slot, isFull, encoder);
  }
}
