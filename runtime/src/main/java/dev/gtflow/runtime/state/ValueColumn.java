package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecClasses;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.runtime.state.format.OptionalBytes;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Value state. Values are kept encoded, so that they pin no input batch and have a known size. */
final class ValueColumn<T> extends ByteArrayColumn implements ValueState<T>, ConvertibleColumn {
  private final StateCodec<T> codec;
  private final @Nullable ValueCache<T> cache;

  ValueColumn(KeyedStore store, Codec<T> codec) {
    super(store);
    this.codec = new StateCodec<>(store, codec);
    cache = CodecClasses.isCacheable(codec) ? new ValueCache<>(store.getNodeMemory()) : null;
  }

  Codec<T> getCodec() {
    return codec.getCodec();
  }

  @Override
  public @Nullable T get() {
    byte[] encoded = findCurrentCell();
    if (encoded == null) {
      return null;
    }
    if (cache == null || !cache.touchSlot(store.currentSlot)) {
      return decode(encoded);
    }
    T value = cache.find(store.currentSlot);
    if (value == null) {
      value = decode(encoded);
      cache.put(store.currentSlot, value, encoded.length);
    }
    // A record's constructor may have made its lists mutable.
    return getCodec().copy(value);
  }

  @Override
  public void set(T value) {
    Text encoded = codec.encodeUnchecked(value);
    byte[] cell = findCurrentCell();
    if (codec.exceedsLimit(encoded) && (cell == null || encoded.getLength() > cell.length)) {
      throw codec.createSizeError();
    }
    boolean wasCached = cache != null && cache.find(store.currentSlot) != null;

    // Only a key's last value reaches the checkpoint.
    store.countChangedBytes(
        encoded.getLength() - (cell != null && hasChanges(store.currentSlot) ? cell.length : 0));
    if (cell == null || cell.length != encoded.getLength() || store.isInTransaction()) {
      update(encoded.toByteArray());
    } else {
      // A new array would survive young collections, only to become garbage in the old generation.
      System.arraycopy(encoded.getArray(), 0, cell, 0, cell.length);
      markChanged(store.currentSlot);
    }
    if (cache != null && wasCached) {
      cache.put(store.currentSlot, getCodec().copy(value), encoded.getLength());
    }
  }

  @Override
  public void clear() {
    if (findCurrentCell() != null) {
      update(null);
    }
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    byte[] cell = cells.get(slot);
    OptionalBytes.write(encoder, cell == null ? null : Text.wrap(cell, 0, cell.length));
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    readConvertedUpdate(slot, decoder, UnaryOperator.identity());
  }

  @Override
  public void readConvertedUpdate(int slot, Decoder decoder, UnaryOperator<Text> converter) {
    Text encoded = OptionalBytes.read(decoder);
    replace(slot, encoded == null ? null : converter.apply(encoded).toByteArray());
  }

  @Override
  public byte @Nullable [] swapCell(int slot, byte @Nullable [] cell) {
    if (cache != null) {
      cache.remove(slot);
    }
    return super.swapCell(slot, cell);
  }

  /** Sets a value, without counting that as a change. */
  void loadValue(int slot, Text encoded) {
    replace(slot, encoded.toByteArray());
  }

  @Override
  public void discard(int slot) {
    replace(slot, null);
  }

  private void replace(int slot, byte @Nullable [] cell) {
    setCell(slot, cell);
    if (cache != null) {
      cache.remove(slot);
    }
  }

  private T decode(byte[] encoded) {
    return codec.decode(Text.wrap(encoded, 0, encoded.length));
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
}
