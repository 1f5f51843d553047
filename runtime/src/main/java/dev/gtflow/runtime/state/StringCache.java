package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.StringFactory;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.SplittableRandom;

/**
 * The short strings that a store has decoded lately. State repeats keys and names, and finding a
 * string costs a fraction of creating it. Strings are looked up by the words of a {@link KeyTable}.
 */
final class StringCache implements StringFactory {
  private static final int MIN_CAPACITY = 256;
  private static final int MAX_CAPACITY = 4096;
  private static final int INDEX_POSITIONS_PER_ENTRY = 4;

  /** An entry takes about 80 bytes, so a cache takes at most 0.5% of the state limit. */
  private static final int LIMIT_BYTES_PER_ENTRY = 16 << 10;

  private static final int HASH_SHIFT =
      Long.numberOfLeadingZeros(INDEX_POSITIONS_PER_ENTRY * MAX_CAPACITY - 1);

  private final KeyedStore store;
  private final byte[] buffer = new byte[KeyTable.KEY_WORD_COUNT * Long.BYTES];
  private final long multiplier;

  /** Entries are in order of arrival, so the frequent ones share a few cache lines. 0 is unused. */
  private String[] strings = new String[MIN_CAPACITY];

  private long[] words = new long[2 * MIN_CAPACITY];

  /** Entry numbers, in open addressing with linear probing. */
  private short[] index = new short[INDEX_POSITIONS_PER_ENTRY * MIN_CAPACITY];

  private short lastEntry;

  StringCache(KeyedStore store, long hashSeed) {
    this.store = store;
    multiplier = new SplittableRandom(hashSeed).nextLong() | 1;
  }

  @Override
  public String decodeString(byte[] array, int offset, int length) {
    if (length > KeyTable.MAX_INLINE_LENGTH) {
      return Text.wrap(array, offset, length).toString();
    }
    long first = KeyTable.readFirstWord(array, offset, length);
    long second = KeyTable.computeSecondWord(array, offset, length);
    // There are too many keys to cache, and they would displace the names.
    boolean isKey =
        store.rows[store.currentRow] == first && store.rows[store.currentRow + 1] == second;
    String key = isKey ? store.findStringKey() : null;
    return key != null ? key : getString(first, second);
  }

  String getString(long first, long second) {
    int mask = index.length - 1;
    int position = (int) (((first * multiplier + second) * multiplier) >>> HASH_SHIFT) & mask;
    for (int entry = index[position]; entry != 0; entry = index[position]) {
      if (words[2 * entry] == first && words[2 * entry + 1] == second) {
        return strings[entry];
      }
      position = (position + 1) & mask;
    }
    return addString(position, first, second);
  }

  private String addString(int position, long first, long second) {
    String string = KeyTable.unpackWords(first, second, buffer).toString();
    index[position] = ++lastEntry;
    strings[lastEntry] = string;
    words[2 * lastEntry] = first;
    words[2 * lastEntry + 1] = second;
    if (lastEntry == strings.length - 1) {
      clearAndGrow();
    }
    return string;
  }

  private void clearAndGrow() {
    lastEntry = 0;
    long limitBytes = store.getNodeMemory().getLimitBytes();
    if (2L * strings.length <= Math.min(MAX_CAPACITY, limitBytes / LIMIT_BYTES_PER_ENTRY)) {
      strings = new String[2 * strings.length];
      words = new long[2 * strings.length];
    }
    index = new short[INDEX_POSITIONS_PER_ENTRY * strings.length];
  }
}
