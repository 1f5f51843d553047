package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** A column whose content is one object, its cell, for each key that has any. */
abstract class CellColumn<C> implements Column {
  final KeyedStore store;
  final SlotArray<C> cells = new SlotArray<>();
  private final SlotSet changedSlots = new SlotSet();

  CellColumn(KeyedStore store) {
    this.store = store;
  }

  abstract void writeCell(int slot, boolean isFull, Encoder encoder);

  final @Nullable C findCurrentCell() {
    return cells.get(store.currentSlot);
  }

  final void markChanged(int slot) {
    changedSlots.add(slot);
    store.markCellChanged(slot);
  }

  @Override
  public final boolean isEmpty(int slot) {
    return cells.get(slot) == null;
  }

  final boolean hasChanges(int slot) {
    return changedSlots.contains(slot);
  }

  @Override
  public final void writeUpdate(int slot, boolean isFull, Encoder encoder) {
    changedSlots.remove(slot);
    writeCell(slot, isFull, encoder);
  }

  static void writeOptionalBytes(Encoder encoder, byte @Nullable [] value) {
    encoder.writeUnsigned(value == null ? 0 : value.length + 1L);
    if (value != null) {
      encoder.writeRaw(value, 0, value.length);
    }
  }

  static byte @Nullable [] readOptionalBytes(Decoder decoder) {
    int length = (int) decoder.readUnsigned() - 1;
    return length < 0 ? null : decoder.readRaw(length).toByteArray();
  }
}
