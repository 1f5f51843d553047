package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.state.RowState;
import java.util.Arrays;

/** Row state: a mask of changed fields, and then the fields, inside the key's table row. */
final class RowColumn<F extends Enum<F>> implements Column, RowState<F> {
  private final KeyedStore store;
  private final int maskIndex;
  private final int fieldCount;

  RowColumn(KeyedStore store, int maskIndex, int fieldCount) {
    this.store = store;
    this.maskIndex = maskIndex;
    this.fieldCount = fieldCount;
  }

  @Override
  public long get(F field) {
    return store.rows[store.currentRow + maskIndex + 1 + field.ordinal()];
  }

  @Override
  public void set(F field, long value) {
    setField(field.ordinal(), value);
  }

  @Override
  public long add(F field, long amount) {
    long sum = get(field) + amount;
    setField(field.ordinal(), sum);
    return sum;
  }

  @Override
  public void clear() {
    for (int field = 0; field < fieldCount; field++) {
      setField(field, 0);
    }
  }

  @Override
  public boolean isEmpty(int slot) {
    int start = getMaskPosition(slot) + 1;
    for (int field = 0; field < fieldCount; field++) {
      if (store.rows[start + field] != 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public boolean hasChanges(int slot) {
    return store.rows[getMaskPosition(slot)] != 0;
  }

  @Override
  public void writeUpdate(int slot, boolean isFull, Encoder encoder) {
    long[] rows = store.rows;
    int position = getMaskPosition(slot);
    long mask = isFull ? -1L >>> Math.max(0, Long.SIZE - fieldCount) : rows[position];
    rows[position] = 0;
    encoder.writeUnsigned(mask);
    for (int field = 0; field < fieldCount; field++) {
      if ((mask & (1L << field)) != 0) {
        encoder.writeLong(rows[position + 1 + field]);
      }
    }
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    int start = getMaskPosition(slot) + 1;
    long mask = decoder.readUnsigned();
    for (int field = 0; field < fieldCount; field++) {
      if ((mask & (1L << field)) != 0) {
        store.rows[start + field] = decoder.readLong();
      }
    }
  }

  @Override
  public void discard(int slot) {
    int position = getMaskPosition(slot);
    Arrays.fill(store.rows, position, position + 1 + fieldCount, 0);
  }

  // The shift wraps, so in a row of more than 64 fields, those 64 apart share a bit.
  private void setField(int field, long value) {
    long[] rows = store.rows;
    int position = store.currentRow + maskIndex;
    rows[position] |= 1L << field;
    rows[position + 1 + field] = value;
  }

  private int getMaskPosition(int slot) {
    return store.getRowOffset(slot) + maskIndex;
  }
}
