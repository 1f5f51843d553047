package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.state.RowState;
import dev.gtflow.runtime.state.table.RowDeltas;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Row state: fields inside the key's table row. {@link RowDeltas} finds their changes. */
final class RowColumn<F extends Enum<F>> implements Column, RowState<F> {
  private final KeyedStore store;

  private final int fieldCount;

  /** Assigned when the store is opened. */
  private int firstWord;

  RowColumn(KeyedStore store, int fieldCount) {
    this.store = store;

    this.fieldCount = fieldCount;
  }

  /** Puts the fields at {@code word} of a row, and returns the word after them. */
  int assignWords(int word) {
    firstWord = word;
    return getEndWord();
  }

  int getFirstWord() {
    return firstWord;
  }

  int getEndWord() {
    return firstWord + fieldCount;
  }

  /** Returns the positions of the fields within a table row. */
  IntStream getWordIndexes() {
    return IntStream.range(firstWord, firstWord + fieldCount);
  }

  long getField(int slot, F field) {
    return store.rows[getFieldOffset(slot) + field.ordinal()];
  }

  void setFields(int slot, long[] fields) {
    System.arraycopy(fields, 0, store.rows, getFieldOffset(slot), fieldCount);
  }

  @Override
  public long get(F field) {
    return store.rows[store.currentRow + firstWord + field.ordinal()];
  }

  @Override
  public void set(F field, long value) {
    store.rows[store.currentRow + firstWord + field.ordinal()] = value;
  }

  @Override
  public void clear() {
    discard(store.currentSlot);
  }

  @Override
  public boolean isEmpty(int slot) {
    int start = getFieldOffset(slot);
    for (int field = 0; field < fieldCount; field++) {
      if (store.rows[start + field] != 0) {
        return false;
      }
    }
    return true;
  }

  @Override
  public void writeUpdate(int slot, boolean isFull, Encoder encoder) {
    int start = getFieldOffset(slot);
    for (int field = 0; field < fieldCount; field++) {
      encoder.writeLong(store.rows[start + field]);
    }
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    int start = getFieldOffset(slot);
    for (int field = 0; field < fieldCount; field++) {
      store.rows[start + field] = decoder.readLong();
    }
  }

  @Override
  public void skipUpdate(int slot, Decoder decoder) {
    for (int field = 0; field < fieldCount; field++) {
      decoder.readLong();
    }
  }

  @Override
  public void discard(int slot) {
    int start = getFieldOffset(slot);
    Arrays.fill(store.rows, start, start + fieldCount, 0);
  }

  private int getFieldOffset(int slot) {
    return store.getRowOffset(slot) + firstWord;
  }
}
