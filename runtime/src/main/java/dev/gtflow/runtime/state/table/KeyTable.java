package dev.gtflow.runtime.state.table;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import dev.gtflow.runtime.guard.JobThread;
import dev.gtflow.runtime.state.memory.MemoryAccount;
import java.util.Arrays;
import java.util.Objects;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Maps keys to slots. Each slot is a row of longs in one array: two words of key, and then the
 * caller's words, so that a lookup and an update share cache lines. A key of up to 15 bytes is
 * stored in the row; a longer one is represented there by its hash.
 */
public final class KeyTable {
  public static final int KEY_WORD_COUNT = 2;

  public static final int WORDS_PER_CACHE_LINE = 8;
  public static final int MAX_INLINE_LENGTH = 15;
  public static final int MIN_SHRINKING_SLOT_COUNT = 64;
  private static final int TAG_SHIFT = 56;
  private static final long LONG_KEY_TAG = 0xFFL << TAG_SHIFT;
  private static final int INITIAL_CAPACITY = 16;
  private static final int SLOT_OVERHEAD_BYTES = 20;
  private static final int GROWTH_DIVISOR = 4;

  /** Replaced when the table grows. The second word of a free slot is 0. */
  public long[] rows;

  private final int rowLength;
  private final MemoryAccount memory;
  private final long firstSeed;
  private final long secondSeed;
  private final SlotArray<byte[]> longKeys = new SlotArray<>();
  private final byte[] inlineKey = new byte[2 * Long.BYTES];

  /**
   * Open addressing with linear probing. An entry is 0, or a slot plus 1 in the bits that address
   * this array and the key's hash in the others, so that a probe rarely reads another key's row.
   */
  private int[] index = new int[INITIAL_CAPACITY * 2];

  private int slotLimit;
  private int keyCount;
  private int longKeyCount;
  private long insertionCount;
  private long accountedBytes;
  private int firstFreeSlot = -1;

  public KeyTable(int rowLength, MemoryAccount memory, SplittableRandom random) {
    this.rowLength = rowLength;
    this.memory = memory;
    firstSeed = random.nextLong();
    secondSeed = random.nextLong();
    rows = new long[INITIAL_CAPACITY * rowLength];
  }

  public int getKeyCount() {
    return keyCount;
  }

  public long getInsertionCount() {
    return insertionCount;
  }

  /**
   * Returns by how much the arrays exceed the needs of the keys. Only {@link #trimSlots} frees it.
   */
  public long computeUnusedBytes() {
    long arrayBytes = (long) Long.BYTES * rows.length + (long) Integer.BYTES * index.length;
    return slotLimit <= MIN_SHRINKING_SLOT_COUNT * 2
        ? 0
        : Math.max(0, arrayBytes - estimateKeyBytes());
  }

  public boolean hasLongKeys() {
    return longKeyCount > 0;
  }

  /** Returns a bound on the slots in use. */
  public int getSlotLimit() {
    return slotLimit;
  }

  public int getRowOffset(int slot) {
    return slot * rowLength;
  }

  public boolean isOccupied(int slot) {
    return rows[getRowOffset(slot) + 1] != 0;
  }

  public long computeFirstWord(byte[] key, int offset, int length) {
    return length <= MAX_INLINE_LENGTH
        ? readFirstWord(key, offset, length)
        : hashLongKey(key, offset, length);
  }

  /** Returns the first word of an inline key. */
  public static long readFirstWord(byte[] key, int offset, int length) {
    return length < Long.BYTES
        ? Words.getPartialWord(key, offset, length)
        : Words.getWord(key, offset);
  }

  public static long computeSecondWord(byte[] key, int offset, int length) {
    if (length > MAX_INLINE_LENGTH) {
      return LONG_KEY_TAG;
    }
    long tag = computeLengthTag(length);
    return length <= Long.BYTES
        ? tag
        : tag | Words.getPartialWord(key, offset + Long.BYTES, length - Long.BYTES);
  }

  public static long computeLengthTag(int length) {
    return (length + 1L) << TAG_SHIFT;
  }

  public int hashKey(long first, long second) {
    return (int) hashWords(first, second);
  }

  public int getHomeEntry(int hash) {
    return index[hash & (index.length - 1)];
  }

  /** Returns the first slot whose key has {@code hash}, or 0 if there is none. It reads no row. */
  public int predictSlot(int hash) {
    int mask = index.length - 1;
    int position = hash & mask;
    int entry = index[position];
    while (((entry ^ hash) & ~mask) != 0 && entry != 0) {
      position = (position + 1) & mask;
      entry = index[position];
    }
    return Math.max(0, (entry & mask) - 1);
  }

  /** Loads both ends of the slot's key into the cache, if {@code second} marks a long key. */
  public int loadLongKey(int slot, long second) {
    byte[] key = second == LONG_KEY_TAG ? longKeys.get(slot) : null;
    return key == null ? 0 : key[key.length - 1];
  }

  /**
   * Loads a word in every cache line of a row, and returns their sum. Constant offsets share a
   * bounds check, so that more rows fit in the processor's instruction window.
   */
  public static long loadWords(long[] words, int start, int length) {
    long sum = words[start] + words[start + length - 1];
    if (length > 2 * WORDS_PER_CACHE_LINE) {
      for (int word = 3 * WORDS_PER_CACHE_LINE; word < length; word += WORDS_PER_CACHE_LINE) {
        sum += words[start + word];
      }
      return sum + words[start + WORDS_PER_CACHE_LINE] + words[start + 2 * WORDS_PER_CACHE_LINE];
    }
    return length > WORDS_PER_CACHE_LINE ? sum + words[start + WORDS_PER_CACHE_LINE] : sum;
  }

  public boolean hasInlineKey(int slot, long first, long second) {
    return hasKeyWords(slot, first, second) && second != LONG_KEY_TAG;
  }

  /** For a long key, this compares only its hash. */
  public boolean hasKeyWords(int slot, long first, long second) {
    int row = getRowOffset(slot);
    return rows[row] == first && rows[row + 1] == second;
  }

  /** Returns the key's slot. A new key gets a zeroed row, and the complement of its slot. */
  public int findOrInsert(byte[] key, int offset, int length) {
    long first = computeFirstWord(key, offset, length);
    long second = computeSecondWord(key, offset, length);
    int hash = hashKey(first, second);
    int mask = index.length - 1;
    for (int position = hash & mask; index[position] != 0; position = (position + 1) & mask) {
      int slot = (index[position] & mask) - 1;
      int row = getRowOffset(slot);
      if (((index[position] ^ hash) & ~mask) == 0
          && rows[row] == first
          && rows[row + 1] == second
          && (second != LONG_KEY_TAG || matchesLongKey(slot, key, offset, length))) {
        return slot;
      }
    }
    return ~insert(
        first,
        second,
        second == LONG_KEY_TAG ? Arrays.copyOfRange(key, offset, offset + length) : null);
  }

  /**
   * Returns the key's slot, or -1. {@link #findOrInsert} has its own loop, since records run it.
   */
  public int findSlot(byte[] key, int offset, int length) {
    long first = computeFirstWord(key, offset, length);
    long second = computeSecondWord(key, offset, length);
    int mask = index.length - 1;
    for (int entry = hashKey(first, second) & mask; index[entry] != 0; entry = (entry + 1) & mask) {
      int slot = (index[entry] & mask) - 1;
      if (hasKeyWords(slot, first, second)
          && (second != LONG_KEY_TAG || matchesLongKey(slot, key, offset, length))) {
        return slot;
      }
    }
    return -1;
  }

  public void remove(int slot) {
    int mask = index.length - 1;
    int gap = hashSlot(slot) & mask;
    while ((index[gap] & mask) != slot + 1) {
      gap = (gap + 1) & mask;
    }
    // Shift back every entry whose probe sequence passes through the gap.
    for (int next = (gap + 1) & mask; index[next] != 0; next = (next + 1) & mask) {
      if (((next - hashSlot((index[next] & mask) - 1)) & mask) >= ((next - gap) & mask)) {
        index[gap] = index[next];
        gap = next;
      }
    }
    index[gap] = 0;
    memory.addBytes(-SlotArray.estimateBytes(longKeys.get(slot)));
    longKeyCount -= longKeys.get(slot) == null ? 0 : 1;
    longKeys.set(slot, null);
    int row = getRowOffset(slot);
    Arrays.fill(rows, row, row + rowLength, 0);
    rows[row] = firstFreeSlot;
    firstFreeSlot = slot;
    keyCount--;
    updateAccount();
  }

  /** Returns a view of the key that is valid until the next call. */
  public Text getKey(int slot) {
    int row = getRowOffset(slot);
    if (rows[row + 1] == LONG_KEY_TAG) {
      byte[] key = Objects.requireNonNull(longKeys.get(slot));
      return Text.wrap(key, 0, key.length);
    }
    return unpackWords(rows[row], rows[row + 1], inlineKey);
  }

  public static boolean isLongKey(long second) {
    return second == LONG_KEY_TAG;
  }

  /** Returns the bytes of an inline key, as a view of {@code buffer}. */
  public static Text unpackWords(long first, long second, byte[] buffer) {
    Words.setWord(buffer, 0, first);
    Words.setWord(buffer, Long.BYTES, second);
    return Text.wrap(buffer, 0, (int) (second >>> TAG_SHIFT) - 1);
  }

  private boolean matchesLongKey(int slot, byte[] key, int offset, int length) {
    return getKey(slot).equals(Text.wrap(key, offset, length));
  }

  private int insert(long first, long second, byte @Nullable [] longKey) {
    int slot = firstFreeSlot;
    if (slot >= 0) {
      firstFreeSlot = (int) rows[getRowOffset(slot)];
    } else {
      if (getRowOffset(slotLimit) == rows.length) {
        resize(slotLimit + slotLimit / GROWTH_DIVISOR);
      }
      slot = slotLimit++;
    }
    rows[getRowOffset(slot)] = first;
    rows[getRowOffset(slot) + 1] = second;
    longKeys.set(slot, longKey);
    addToIndex(slot);
    keyCount++;
    insertionCount++;
    longKeyCount += longKey == null ? 0 : 1;
    memory.addBytes(SlotArray.estimateBytes(longKey));
    updateAccount();
    return slot;
  }

  /** Frees the memory of the slots from {@code capacity} on, which must all be free. */
  public void trimSlots(int capacity) {
    slotLimit = capacity;
    longKeys.trim(capacity);
    resize(capacity);
    firstFreeSlot = -1;
    for (int slot = capacity - 1; slot >= 0; slot--) {
      if (!isOccupied(slot)) {
        rows[getRowOffset(slot)] = firstFreeSlot;
        firstFreeSlot = slot;
      }
    }
    updateAccount();
  }

  private void resize(int capacity) {
    int wordCount = Math.multiplyExact(capacity, rowLength);
    int indexLength = Math.multiplyExact(Integer.highestOneBit(capacity - 1), 4);
    JobThread.recordTableResize((long) wordCount * Long.BYTES + (long) indexLength * Integer.BYTES);
    rows = Arrays.copyOf(rows, wordCount);
    if (indexLength == index.length) {
      return;
    }
    index = new int[indexLength];
    for (int slot = 0; slot < slotLimit; slot++) {
      if (isOccupied(slot)) {
        addToIndex(slot);
      }
    }
  }

  private void addToIndex(int slot) {
    int hash = hashSlot(slot);
    int mask = index.length - 1;
    int position = hash & mask;
    while (index[position] != 0) {
      position = (position + 1) & mask;
    }
    index[position] = (hash & ~mask) | (slot + 1);
  }

  private void updateAccount() {
    long byteCount = estimateKeyBytes() + computeUnusedBytes();
    memory.addBytes(byteCount - accountedBytes);
    accountedBytes = byteCount;
  }

  // The array of rows is up to a fifth empty. The rest is a margin for its copy while it grows.
  private long estimateKeyBytes() {
    return keyCount * (3L * Long.BYTES * rowLength / 2 + SLOT_OVERHEAD_BYTES);
  }

  private int hashSlot(int slot) {
    int row = getRowOffset(slot);
    return hashKey(rows[row], rows[row + 1]);
  }

  private long hashLongKey(byte[] key, int offset, int length) {
    long hash = length;
    int lastWord = offset + length - Long.BYTES;
    for (int position = offset; position < lastWord; position += Long.BYTES) {
      hash = hashWords(Words.getWord(key, position), hash);
    }
    return hashWords(Words.getWord(key, lastWord), hash);
  }

  // The seeds are secret, so a producer cannot choose keys that collide.
  private long hashWords(long first, long second) {
    return foldProduct(foldProduct(first ^ firstSeed, second ^ secondSeed), 0x9E3779B97F4A7C15L);
  }

  private static long foldProduct(long left, long right) {
    return (left * right) ^ Math.multiplyHigh(left, right);
  }
}
