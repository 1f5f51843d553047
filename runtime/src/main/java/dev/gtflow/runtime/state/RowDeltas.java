package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import java.util.Arrays;

/**
 * Encodes a slot's row fields as differences from their last checkpointed values: for each group of
 * 64 fields, a mask of those that changed and then their differences. Comparing with a copy keeps
 * change tracking off the per-record path.
 */
final class RowDeltas {
  /** The word index of a field whose differences {@link #readDelta} drops. */
  static final int NO_WORD = -1;

  private final KeyTable table;
  private final int fieldCount;
  private long[] checkpointedFields = new long[0];

  RowDeltas(KeyTable table) {
    this.table = table;
    fieldCount = table.getRowOffset(1) - KeyTable.KEY_WORD_COUNT;
  }

  /** Grows with the table. Call this after insertions, before any other method. */
  void ensureCapacity() {
    int length = table.rows.length / table.getRowOffset(1) * fieldCount;
    if (checkpointedFields.length < length) {
      checkpointedFields = Arrays.copyOf(checkpointedFields, length);
    }
  }

  /** Loads the slot's row and its copy into the cache, and returns an arbitrary sum of them. */
  long loadRow(int slot) {
    return fieldCount == 0
        ? 0
        : KeyPrefetcher.loadWords(table.rows, getFieldOffset(slot), fieldCount)
            + KeyPrefetcher.loadWords(checkpointedFields, slot * fieldCount, fieldCount);
  }

  boolean hasChanges(int slot) {
    int start = getFieldOffset(slot);
    int copyStart = slot * fieldCount;
    return !Arrays.equals(
        table.rows,
        start,
        start + fieldCount,
        checkpointedFields,
        copyStart,
        copyStart + fieldCount);
  }

  void markCheckpointed(int slot) {
    System.arraycopy(
        table.rows, getFieldOffset(slot), checkpointedFields, slot * fieldCount, fieldCount);
  }

  /** Writes the slot's changes, and returns whether any changed field is now nonzero. */
  boolean writeDelta(int slot, Encoder encoder) {
    long[] rows = table.rows;
    long[] copies = checkpointedFields;
    long usedBits = 0;
    for (int group = 0; group < fieldCount; group += Long.SIZE) {
      int start = getFieldOffset(slot) + group;
      int copyStart = slot * fieldCount + group;
      long mask = 0;
      for (int field = Math.min(fieldCount - group, Long.SIZE) - 1; field >= 0; field--) {
        mask = mask + mask + (rows[start + field] != copies[copyStart + field] ? 1 : 0);
      }
      encoder.writeUnsigned(mask);
      for (; mask != 0; mask &= mask - 1) {
        int field = Long.numberOfTrailingZeros(mask);
        long value = rows[start + field];
        encoder.writeLong(value - copies[copyStart + field]);
        copies[copyStart + field] = value;
        usedBits |= value;
      }
    }
    return usedBits != 0;
  }

  /**
   * Appends one slot's differences, and their positions in the table, from index {@code count} on.
   * Returns the new count.
   */
  static int readDelta(
      Decoder decoder, int row, int[] wordIndexes, int[] positions, long[] differences, int count) {
    int index = count;
    for (int group = 0; group < wordIndexes.length; group += Long.SIZE) {
      for (long mask = decoder.readUnsigned(); mask != 0; mask &= mask - 1) {
        int wordIndex = wordIndexes[group + Long.numberOfTrailingZeros(mask)];
        long difference = decoder.readLong();
        if (wordIndex != NO_WORD) {
          positions[index] = row + wordIndex;
          differences[index++] = difference;
        }
      }
    }
    return index;
  }

  private int getFieldOffset(int slot) {
    return table.getRowOffset(slot) + KeyTable.KEY_WORD_COUNT;
  }
}
