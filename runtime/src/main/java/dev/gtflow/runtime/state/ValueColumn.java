package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.state.ValueState;
import org.jspecify.annotations.Nullable;

/** Value state. Values are kept encoded, so that they pin no input batch and have a known size. */
final class ValueColumn<T> extends CellColumn<byte[]> implements ValueState<T> {
  private final Codec<T> codec;

  ValueColumn(KeyedStore store, Codec<T> codec) {
    super(store);
    this.codec = codec;
  }

  @Override
  public @Nullable T get() {
    byte[] encoded = findCurrentCell();
    return encoded == null ? null : codec.decode(encoded, 0, encoded.length);
  }

  @Override
  public void set(T value) {
    update(store.encode(codec, value).toByteArray());
  }

  @Override
  public void clear() {
    if (findCurrentCell() != null) {
      update(null);
    }
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    writeOptionalBytes(encoder, cells.get(slot));
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    replace(slot, readOptionalBytes(decoder));
  }

  @Override
  public void discard(int slot) {
    replace(slot, null);
  }

  private void update(byte @Nullable [] encoded) {
    int slot = store.currentSlot;
    if (store.isInTransaction()) {
      byte[] previous = cells.get(slot);
      store.addUndoAction(() -> replace(slot, previous));
    }
    replace(slot, encoded);
    markChanged(slot);
  }

  private void replace(int slot, byte @Nullable [] encoded) {
    store.account.addBytes(
        SlotArray.estimateBytes(encoded) - SlotArray.estimateBytes(cells.get(slot)));
    cells.set(slot, encoded);
  }
}
