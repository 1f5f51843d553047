package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.CodecClasses;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * Value state. Values are kept encoded, so that they pin no input batch and have a known size. A
 * cell is that array, or its {@link CellSpiller.Block}.
 */
final class ValueColumn<T> extends CellColumn<Object> implements ValueState<T> {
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
    Object cell = findCurrentCell();
    if (!(cell instanceof byte[] encoded)) {
      return cell == null ? null : decode(store.spiller.readBlock((CellSpiller.Block) cell));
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
    if (codec.exceedsLimit(encoded) && encoded.getLength() > getEncodedLength(findCurrentCell())) {
      throw codec.createSizeError();
    }
    boolean wasCached = cache != null && cache.find(store.currentSlot) != null;
    byte[] cell = findCurrentCell() instanceof byte[] resident ? resident : null;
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
    byte[] cell = readCell(slot);
    writeOptionalBytes(encoder, cell == null ? null : Text.wrap(cell, 0, cell.length));
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    Text encoded = readOptionalBytes(decoder);
    replace(slot, encoded == null ? null : encoded.toByteArray());
  }

  @Override
  public void discard(int slot) {
    replace(slot, null);
  }

  @Override
  boolean canSpillKey(int slot) {
    return true;
  }

  @Override
  void spillCell(int slot) {
    CellSpiller.Block block =
        cells.get(slot) instanceof byte[] encoded
            ? store.spiller.writeBlock(Bytes.wrap(encoded))
            : null;
    if (block != null) {
      replace(slot, block);
    }
  }

  private byte @Nullable [] readCell(int slot) {
    Object cell = cells.get(slot);
    return cell instanceof CellSpiller.Block block ? store.spiller.readBlock(block) : (byte[]) cell;
  }

  private static int getEncodedLength(@Nullable Object cell) {
    if (cell instanceof CellSpiller.Block block) {
      return block.length();
    }
    return cell == null ? 0 : ((byte[]) cell).length;
  }

  private static long estimateBytes(@Nullable Object cell) {
    return cell instanceof CellSpiller.Block
        ? CellSpiller.BLOCK_HANDLE_BYTES
        : SlotArray.estimateBytes((byte[]) cell);
  }

  private T decode(byte[] encoded) {
    return codec.decode(Text.wrap(encoded, 0, encoded.length));
  }

  private void update(byte @Nullable [] encoded) {
    int slot = store.currentSlot;
    if (store.isInTransaction()) {
      byte[] previous = readCell(slot);
      store.addUndoAction(() -> replace(slot, previous));
    }
    replace(slot, encoded);
    markChanged(slot);
  }

  private void replace(int slot, @Nullable Object cell) {
    Object previous = cells.get(slot);
    if (previous instanceof CellSpiller.Block block) {
      store.spiller.releaseBlock(block);
    }
    store.account.addBytes(estimateBytes(cell) - estimateBytes(previous));
    cells.set(slot, cell);
    if (cache != null) {
      cache.remove(slot);
    }
  }
}
