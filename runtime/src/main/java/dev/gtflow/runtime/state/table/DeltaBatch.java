package dev.gtflow.runtime.state.table;

import dev.gtflow.api.codec.Decoder;
import java.util.function.IntUnaryOperator;

/**
 * Decoded {@link RowDeltas} that a replay has yet to apply. The deltas of {@link BatchRows} come in
 * random order, so each misses the processor's cache twice: at its binding, and at its row. Short
 * loops over a batch overlap those misses.
 */
public final class DeltaBatch {
  /** The word index of a field whose differences are dropped. */
  public static final int NO_WORD = -1;

  private static final int CAPACITY = 64;

  private final KeyTable table;
  private final int[] wordsByField;

  /** For each delta, first its writer's slot and then the local one. */
  private final int[] slots = new int[CAPACITY];

  /** For each delta the index of its first difference, and then the end of the last. */
  private final int[] starts = new int[CAPACITY + 1];

  private final int[] words;
  private final long[] differences;
  private int deltaCount;

  @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from removal.
  private long loadedBits;

  /** {@code wordsByField} has the word of a local row for each of the writer's fields. */
  public DeltaBatch(KeyTable table, int[] wordsByField) {
    this.table = table;
    this.wordsByField = wordsByField;
    words = new int[CAPACITY * wordsByField.length];
    differences = new long[words.length];
  }

  public boolean isFull() {
    return deltaCount == CAPACITY;
  }

  public void readDelta(int writerSlot, Decoder decoder) {
    int index = starts[deltaCount];
    for (int group = 0; group < wordsByField.length; group += Long.SIZE) {
      for (long mask = decoder.readUnsigned(); mask != 0; mask &= mask - 1) {
        words[index] = wordsByField[group + Long.numberOfTrailingZeros(mask)];
        differences[index] = decoder.readLong();
        index += words[index] == NO_WORD ? 0 : 1;
      }
    }
    slots[deltaCount++] = writerSlot;
    starts[deltaCount] = index;
  }

  /**
   * Adds the differences to their rows, and empties the batch.
   *
   * @param slotResolver returns the local slot of a writer's, or {@link SlotBindings#NO_SLOT} to
   *     drop the delta. It may load the key
   */
  public void applyDeltas(SlotBindings bindings, IntUnaryOperator slotResolver) {
    long bits = 0;
    for (int delta = 0; delta < deltaCount; delta++) {
      bits += bindings.findLocalSlot(slots[delta]);
    }
    for (int delta = 0; delta < deltaCount; delta++) {
      slots[delta] = slotResolver.applyAsInt(slots[delta]);
    }
    long[] rows = table.rows;
    int rowLength = table.getRowOffset(1);
    for (int delta = 0; delta < deltaCount; delta++) {
      bits += KeyTable.loadWords(rows, table.getRowOffset(Math.max(0, slots[delta])), rowLength);
    }
    loadedBits = bits;
    for (int delta = 0; delta < deltaCount; delta++) {
      if (slots[delta] != SlotBindings.NO_SLOT) {
        int row = table.getRowOffset(slots[delta]);
        for (int index = starts[delta]; index < starts[delta + 1]; index++) {
          rows[row + words[index]] += differences[index];
        }
      }
    }
    deltaCount = 0;
  }
}
