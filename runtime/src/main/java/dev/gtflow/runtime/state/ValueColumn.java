package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.state.ValueState;
import org.jspecify.annotations.Nullable;

/** Value state. Values are kept encoded, so that they pin no input batch and have a known size. */
final class ValueColumn<T> extends CellColumn<byte[]> implements ValueState<T> {
  /** A cache miss costs about as much as prefetching this many values. */
  private static final int MAX_PREFETCHES_PER_READ = 4;

  private final Codec<T> codec;
  private long readCount;

  ValueColumn(KeyedStore store, Codec<T> codec) {
    super(store);
    this.codec = codec;
  }

  @Override
  public @Nullable T get() {
    readCount++;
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

  /** Loads the values of a batch into the cache, if the previous batch read enough of its own. */
  long prefetchValues(int[] slots, int slotCount) {
    long bits = 0;
    if (readCount * MAX_PREFETCHES_PER_READ >= slotCount) {
      for (int index = 0; index < slotCount; index++) {
        byte[] encoded = cells.get(slots[index]);
        bits += encoded == null ? 0 : encoded.length;
      }
    }
    readCount = 0;
    return bits;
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
