package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Utf8;
import dev.gtflow.runtime.state.table.BatchRows;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Looks up a batch of keys ahead of their use. Each step is a short loop of independent loads, so
 * the processor overlaps cache misses that a lookup per record would take one after another.
 */
public final class KeyPrefetcher {
  public static final int BATCH_SIZE = BatchRows.MAX_ROW_COUNT;

  private static final int NOT_RESERVED = -1;

  private final KeyedStore store;
  private final KeyTable table;
  private final ColumnSet columns;
  private final long[] firstWords = new long[BATCH_SIZE];
  private final long[] secondWords = new long[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];
  private final int[] slots = new int[BATCH_SIZE];

  /** Copies of the batch's long keys, while keys may have to be loaded. */
  private final Map<Integer, Text> longKeysByIndex = new HashMap<>();

  @SuppressWarnings("UnusedVariable") // Java has no prefetch; this keeps the loads from removal.
  private long loadedBits;

  KeyPrefetcher(KeyedStore store, KeyTable table, ColumnSet columns) {
    this.columns = columns;
    this.store = store;
    this.table = table;
  }

  public void setKey(int index, byte[] key, int offset, int length) {
    long first = table.computeFirstWord(key, offset, length);
    long second = KeyTable.computeSecondWord(key, offset, length);
    setWords(index, first, second);
    if (length > KeyTable.MAX_INLINE_LENGTH
        && !store.cache.isComplete()
        && !table.hasKeyWords(table.predictSlot(hashes[index]), first, second)) {
      longKeysByIndex.put(
          index, Text.wrap(Arrays.copyOfRange(key, offset, offset + length), 0, length));
    }
  }

  /** Sets a short ASCII key without encoding it, or returns false for any other. */
  public boolean trySetKey(int index, String key) {
    long first = Utf8.packAscii(key, 0);
    long second = Utf8.packAscii(key, Long.BYTES);
    setWords(index, first, second | KeyTable.computeLengthTag(key.length()));
    return (first | second) >= 0 && key.length() <= KeyTable.MAX_INLINE_LENGTH;
  }

  private void setWords(int index, long first, long second) {
    firstWords[index] = first;
    secondWords[index] = second;
    hashes[index] = table.hashKey(first, second);
  }

  /** Finds the probable rows of the first {@code keyCount} keys, and loads them into the cache. */
  public void prefetchRows(int keyCount) {
    store.getWriter().beginBatch(keyCount);
    long bits = 0;
    for (int index = 0; index < keyCount; index++) {
      bits += table.getHomeEntry(hashes[index]);
    }
    for (int index = 0; index < keyCount; index++) {
      slots[index] = table.predictSlot(hashes[index]);
    }
    int rowLength = table.getRowOffset(1);
    int usedLength = columns.computeUsedRowLength(keyCount / 4);
    usedLength = store.getWriter().copiesSelectedRows() ? rowLength : usedLength;
    bits += loadRows(table.rows, rowLength, usedLength, keyCount);
    if (table.hasLongKeys()) {
      for (int index = 0; index < keyCount; index++) {
        bits += table.loadLongKey(slots[index], secondWords[index]);
      }
    }
    for (CellColumn column : columns.cellColumns) {
      bits += column.prefetchCells(slots, keyCount);
    }
    loadedBits = bits;
    store.cache.getMeter().countAccesses(keyCount);
  }

  /** Reads the keys that are not in memory in parallel, instead of one for each record. */
  public void loadMissingKeys(int keyCount) {
    if (store.cache.isComplete()) {
      return;
    }
    List<Text> keys = new ArrayList<>();
    for (int index = 0; index < keyCount; index++) {
      if (isProbablyMissing(index)) {
        Text key =
            KeyTable.isLongKey(secondWords[index])
                ? longKeysByIndex.get(index)
                : KeyTable.unpackWords(
                    firstWords[index], secondWords[index], new byte[2 * Long.BYTES]);
        if (key != null) {
          keys.add(key);
        }
      }
    }
    longKeysByIndex.clear();
    store.cache.loadKeys(keys);
  }

  /** Replaces {@link #loadMissingKeys} if the caller loads the keys. */
  public void skipMissingKeys() {
    longKeysByIndex.clear();
  }

  public boolean isProbablyMissing(int index) {
    return !table.hasKeyWords(slots[index], firstWords[index], secondWords[index]);
  }

  public int getKeyHash(int index) {
    return hashes[index];
  }

  /**
   * Marks the rows of the batch's keys as selected, which keeps them in their slots until the next
   * checkpoint. One loop for all keys is cheaper than a check before each record.
   */
  public void reserveRows(int keyCount) {
    SectionWriter writer = store.getWriter();
    for (int index = 0; index < keyCount; index++) {
      if (table.hasInlineKey(slots[index], firstWords[index], secondWords[index])) {
        writer.markSelected(slots[index]);
      } else {
        slots[index] = NOT_RESERVED;
      }
    }
  }

  /** Like {@link #trySelectKey}, after {@link #reserveRows}. */
  public boolean trySelectReservedRow(int index) {
    int slot = slots[index];
    if (slot == NOT_RESERVED) {
      return false;
    }
    store.selectMarkedSlot(slot);
    return true;
  }

  /** The common loop has no branch and no spilled register, so that more loads overlap. */
  private long loadRows(long[] rows, int rowLength, int usedLength, int keyCount) {
    long bits = 0;
    if (usedLength > 3 * KeyTable.WORDS_PER_CACHE_LINE + 1) {
      for (int index = 0; index < keyCount; index++) {
        bits += KeyTable.loadWords(rows, slots[index] * rowLength, usedLength);
      }
      return bits;
    }
    int last = usedLength - 1;
    int second = Math.min(KeyTable.WORDS_PER_CACHE_LINE, last);
    int third = Math.min(2 * KeyTable.WORDS_PER_CACHE_LINE, last);
    for (int index = 0; index < keyCount; index++) {
      int row = slots[index] * rowLength;
      bits += rows[row] + rows[row + second] + rows[row + third] + rows[row + last];
    }
    return bits;
  }

  /** Selects a key of the batch, or returns false if it needs {@link KeyedStore#selectKey}. */
  public boolean trySelectKey(int index) {
    int slot = slots[index];
    if (!table.hasInlineKey(slot, firstWords[index], secondWords[index])) {
      return false;
    }
    store.selectSlot(slot);
    return true;
  }
}
