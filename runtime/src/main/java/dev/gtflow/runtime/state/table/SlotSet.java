package dev.gtflow.runtime.state.table;

import java.util.Arrays;

/**
 * A growing bit set of slots. {@link java.util.BitSet} would scan for its highest word after each
 * removal, which makes a sparse set of a large table quadratic.
 */
public final class SlotSet {
  private static final int WORD_SHIFT = 6;

  private long[] words = new long[0];

  public boolean contains(int slot) {
    int index = slot >>> WORD_SHIFT;
    return index < words.length && (words[index] & (1L << slot)) != 0;
  }

  public void add(int slot) {
    int index = slot >>> WORD_SHIFT;
    if (index >= words.length) {
      words = Arrays.copyOf(words, 2 * index + 1);
    }
    words[index] |= 1L << slot;
  }

  public void remove(int slot) {
    if (contains(slot)) {
      words[slot >>> WORD_SHIFT] ^= 1L << slot;
    }
  }
}
