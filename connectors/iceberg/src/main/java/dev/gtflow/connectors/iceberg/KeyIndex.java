package dev.gtflow.connectors.iceberg;

import java.util.HashMap;
import java.util.Map;
import org.apache.avro.util.Utf8;
import org.jspecify.annotations.Nullable;

/**
 * Maps the values of a key column to numbers. Texts of up to 15 bytes and integers are stored in
 * the table's slots, so a lookup costs one cache miss instead of the five of a {@link HashMap}.
 */
final class KeyIndex {
  private static final int MAX_INLINE_BYTES = 15;

  /** A slot has the two words of a key, and its number plus 1; 0 if it is empty. */
  private static final int SLOT_WORDS = 3;

  /** The second word of an integer. That of a text has its length in the highest byte. */
  private static final long INTEGER_TAG = -1;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Map<@Nullable Object, Integer> otherKeys = new HashMap<>();
  private long[] slots = new long[4 * SLOT_WORDS];
  private int usedSlotCount;

  /** Returns the number of {@code key}, which becomes {@code newNumber} if it has none. */
  int findOrAddKey(@Nullable Object key, int newNumber) {
    if (key instanceof Long || key instanceof Integer) {
      return findOrAddWords(((Number) key).longValue(), INTEGER_TAG, newNumber);
    }
    if (!(key instanceof Utf8 text) || text.getByteLength() > MAX_INLINE_BYTES) {
      return otherKeys.computeIfAbsent(key, unused -> newNumber);
    }
    int length = text.getByteLength();
    return findOrAddWords(
        packBytes(text.getBytes(), 0, Math.min(length, Long.BYTES)),
        packBytes(text.getBytes(), Long.BYTES, length) | ((long) length << (Long.SIZE - Byte.SIZE)),
        newNumber);
  }

  private static long packBytes(byte[] bytes, int from, int to) {
    long word = 0;
    for (int index = from; index < to; index++) {
      word = (word << Byte.SIZE) | (bytes[index] & 0xFF);
    }
    return word;
  }

  private int findOrAddWords(long first, long second, int newNumber) {
    int offset = findSlot(first, second);
    if (slots[offset + 2] != 0) {
      return (int) slots[offset + 2] - 1;
    }
    slots[offset] = first;
    slots[offset + 1] = second;
    slots[offset + 2] = newNumber + 1L;
    if (++usedSlotCount * 2 * SLOT_WORDS > slots.length) {
      long[] oldSlots = slots;
      slots = new long[oldSlots.length * 2];
      for (int old = 0; old < oldSlots.length; old += SLOT_WORDS) {
        if (oldSlots[old + 2] != 0) {
          System.arraycopy(
              oldSlots, old, slots, findSlot(oldSlots[old], oldSlots[old + 1]), SLOT_WORDS);
        }
      }
    }
    return newNumber;
  }

  /** Returns the offset of the key's slot, or of the empty one that it would get. */
  private int findSlot(long first, long second) {
    long mixed = (first * HASH_MULTIPLIER) ^ second;
    long hash = ((mixed ^ (mixed >>> Integer.SIZE)) * HASH_MULTIPLIER) >>> Integer.SIZE;
    int offset = (int) ((hash * (slots.length / SLOT_WORDS)) >>> Integer.SIZE) * SLOT_WORDS;
    while (slots[offset + 2] != 0 && (slots[offset] != first || slots[offset + 1] != second)) {
      offset = offset + SLOT_WORDS == slots.length ? 0 : offset + SLOT_WORDS;
    }
    return offset;
  }
}
