package dev.gtflow.api.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.codec.Words;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds a field by its name in quotes, without a branch that depends on which field it is. It may
 * miss names, which {@link MemberTable} then finds.
 */
final class QuotedNameTable {
  private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_ATTEMPT_COUNT = 64;
  private static final int SLOT_BITS = 9;
  private static final int ENTRY_WORDS = 3;

  private final byte[][] names;

  /** For each field: the name's length, first word and last word. All are 0 if it needs escapes. */
  private final long[] entries;

  private final byte[] fieldsBySlot = new byte[1 << SLOT_BITS];
  private long multiplier = FIRST_MULTIPLIER;

  QuotedNameTable(List<FieldSpec> fields) {
    names = new byte[fields.size()][];
    entries = new long[ENTRY_WORDS * fields.size()];
    for (int index = 0; index < names.length; index++) {
      String name = fields.get(index).name();
      names[index] = ('"' + name + '"').getBytes(UTF_8);
      if (name.chars().allMatch(character -> character >= ' ' && "\"\\,".indexOf(character) < 0)) {
        int length = names[index].length;
        byte[] padded = Arrays.copyOf(names[index], length + Long.BYTES);
        entries[ENTRY_WORDS * index] = length;
        entries[ENTRY_WORDS * index + 1] = getFirstWord(padded, 0, length);
        entries[ENTRY_WORDS * index + 2] = getLastWord(padded, 0, length);
      }
    }
    for (int attempt = 1; !assignSlots() && attempt < MAX_ATTEMPT_COUNT; attempt++) {
      multiplier *= FIRST_MULTIPLIER;
    }
  }

  /** Returns the index of the field whose quoted name is the range, or -1. */
  int findField(byte[] array, int start, int end) {
    int length = end - start;
    if (length <= 0 || start > array.length - Long.BYTES) {
      return -1;
    }
    long first = getFirstWord(array, start, length);
    long last = getLastWord(array, start, length);
    int index = Byte.toUnsignedInt(fieldsBySlot[computeSlot(first, last)]);
    int entry = ENTRY_WORDS * index;
    return ((entries[entry] ^ length) | (entries[entry + 1] ^ first) | (entries[entry + 2] ^ last))
                == 0
            && (length <= 2 * Long.BYTES
                || Arrays.equals(array, start, end, names[index], 0, length))
        ? index
        : -1;
  }

  /** Returns whether no two fields share a slot. */
  private boolean assignSlots() {
    Set<Integer> slots = new HashSet<>();
    for (int index = 0; index < names.length; index++) {
      int slot = computeSlot(entries[ENTRY_WORDS * index + 1], entries[ENTRY_WORDS * index + 2]);
      fieldsBySlot[slot] = (byte) index;
      slots.add(slot);
    }
    return slots.size() == names.length;
  }

  private int computeSlot(long first, long last) {
    return (int) (((first + (last >>> 7)) * multiplier) >>> (Long.SIZE - SLOT_BITS));
  }

  private static long getFirstWord(byte[] array, int start, int length) {
    return Words.getWord(array, start) << (countMissingBytes(length) * Byte.SIZE);
  }

  private static long getLastWord(byte[] array, int start, int length) {
    return getFirstWord(array, start + length + countMissingBytes(length) - Long.BYTES, length);
  }

  /** Returns by how much {@code length} is below a word's. */
  private static int countMissingBytes(int length) {
    return (Long.BYTES - length) & ((length - Long.BYTES) >> 31);
  }
}
