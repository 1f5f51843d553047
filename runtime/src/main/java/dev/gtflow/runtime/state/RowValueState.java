package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.state.ValueState;
import org.jspecify.annotations.Nullable;

/**
 * Value state in the key's row, with the {@link RowLayout} of its schema. Setting it allocates
 * nothing, and a checkpoint holds only the changed fields. A value that does not fit, or that an
 * earlier release wrote, is in a {@link ValueColumn} instead.
 *
 * <p>{@link RowStateGenerator} overrides the two conversions for each value class. This class
 * itself serves custom codecs, which meet a row only after an upgrade from a standard one.
 */
class RowValueState<T> extends RowConverter<T> implements ValueState<T> {
  final RowColumn<?> row;

  private final KeyedStore store;

  private final ValueColumn<T> overflow;

  private int useCount;

  RowValueState(RowColumn<?> row, ValueColumn<T> overflow) {
    super(overflow.store);
    this.row = row;
    this.overflow = overflow;
    store = overflow.store;
  }

  @Override
  public final @Nullable T get() {
    int offset = useRow();
    return store.rows[offset] != 0 ? readValue(store.rows, offset + 1) : overflow.get();
  }

  @Override
  public final void set(T value) {
    int offset = useRow();
    if (tryConvert(value, offset + 1)) {
      if (store.rows[offset] == 0) {
        store.rows[offset] = 1;
        overflow.clear();
      }
    } else {
      overflow.set(value);
      row.clear();
    }
  }

  @Override
  public final void clear() {
    row.clear();
    overflow.clear();
  }

  @Override
  T readValue(long[] words, int offset) {
    Encoder encoder = new Encoder();
    RowLayout.encodeWords(overflow.getCodec().getSchema(), words, offset, texts, encoder);
    return overflow
        .getCodec()
        .read(new Decoder().reset(encoder.getArray(), 0, encoder.getLength()));
  }

  @Override
  boolean tryWriteValue(T value, long[] words, int offset) {
    return false;
  }

  final int takeUseCount() {
    int count = useCount;
    useCount = 0;
    return count;
  }

  /** Returns the position of the current key's words. */
  private int useRow() {
    useCount++;
    return store.currentRow + row.getFirstWord();
  }

  private boolean tryConvert(T value, int offset) {
    try {
      return tryWriteValue(value, store.rows, offset);
    } catch (NullPointerException e) {
      // The codec fails too, with a message that names the record.
      return false;
    }
  }
}
