package dev.gtflow.runtime.state;

/**
 * Looks up a batch of keys ahead of their use. Each step is a short loop of independent loads, so
 * the processor overlaps cache misses that a lookup per record would take one after another.
 */
public final class KeyPrefetcher {
  /** The rows and records of one batch should take a fraction of the second-level cache. */
  public static final int BATCH_SIZE = 1024;

  private static final int WORDS_PER_CACHE_LINE = 8;

  private final KeyedStore store;
  private final KeyTable table;
  private final long[] firstWords = new long[BATCH_SIZE];
  private final long[] secondWords = new long[BATCH_SIZE];
  private final int[] hashes = new int[BATCH_SIZE];
  private final int[] slots = new int[BATCH_SIZE];

  @SuppressWarnings("UnusedVariable") // Java has no prefetch; this keeps the loads from removal.
  private long loadedBits;

  KeyPrefetcher(KeyedStore store, KeyTable table) {
    this.store = store;
    this.table = table;
  }

  public void setKey(int index, byte[] key, int offset, int length) {
    long first = table.computeFirstWord(key, offset, length);
    long second = KeyTable.computeSecondWord(key, offset, length);
    firstWords[index] = first;
    secondWords[index] = second;
    hashes[index] = table.hashKey(first, second);
  }

  /** Finds the probable rows of the first {@code keyCount} keys, and loads them into the cache. */
  public void prefetchRows(int keyCount) {
    long bits = 0;
    for (int index = 0; index < keyCount; index++) {
      bits += table.getHomeEntry(hashes[index]);
    }
    for (int index = 0; index < keyCount; index++) {
      slots[index] = table.predictSlot(hashes[index]);
    }
    long[] rows = table.rows;
    int rowLength = table.getRowOffset(1);
    for (int index = 0; index < keyCount; index++) {
      bits += loadWords(rows, slots[index] * rowLength, rowLength);
    }
    if (table.hasLongKeys()) {
      for (int index = 0; index < keyCount; index++) {
        bits += table.loadLongKey(slots[index], secondWords[index]);
      }
    }
    loadedBits = bits;
  }

  /**
   * Loads a word in every cache line of up to 25 words, and returns their sum. Constant offsets
   * share a bounds check, so that more rows fit in the processor's instruction window.
   */
  static long loadWords(long[] words, int start, int length) {
    long sum = words[start] + words[start + length - 1];
    if (length > 2 * WORDS_PER_CACHE_LINE) {
      return sum + words[start + WORDS_PER_CACHE_LINE] + words[start + 2 * WORDS_PER_CACHE_LINE];
    }
    return length > WORDS_PER_CACHE_LINE ? sum + words[start + WORDS_PER_CACHE_LINE] : sum;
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
