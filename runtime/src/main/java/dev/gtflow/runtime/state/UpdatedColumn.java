package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** A column outside the key's row. It tracks its changed slots, and writes an update for each. */
abstract class UpdatedColumn implements Column {
  final KeyedStore store;
  private final SlotSet changedSlots = new SlotSet();

  private @Nullable Runnable activation;

  UpdatedColumn(KeyedStore store) {
    this.store = store;
  }

  abstract void writeCell(int slot, boolean isFull, Encoder encoder);

  /** Loads the content of the slots into the cache, and returns an arbitrary sum of it. */
  long prefetchCells(int[] slots, int slotCount) {
    return 0;
  }

  /**
   * Returns whether the slot was cleared. Its next update then omits the removals that this
   * implies.
   */
  boolean takeClearFlag(int slot) {
    return false;
  }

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

  /** Moves the slot's content to the disk, if this column can; see {@link CellSpiller}. */
  void spillCell(int slot) {}

  /** Returns whether one update holds all of the slot's content; see {@link KeySpiller}. */
  boolean canSpillKey(int slot) {
    return isEmpty(slot);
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
