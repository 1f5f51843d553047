package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import org.jspecify.annotations.Nullable;

/** A column whose content is one object, its cell, for each key that has any. */
abstract class CellColumn<C> extends UpdatedColumn {
  final SlotArray<C> cells = new SlotArray<>();

  CellColumn(KeyedStore store) {
    super(store);
  }

  final @Nullable C findCurrentCell() {
    return cells.get(store.currentSlot);
  }

  @Override
  public final boolean isEmpty(int slot) {
    return cells.get(slot) == null;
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
