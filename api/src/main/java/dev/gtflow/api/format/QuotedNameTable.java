package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a scalar field by the bytes from the comma to its value, without a branch that depends on
 * which field it is. It may miss names, which {@link MemberTable} then finds.
 */
final class QuotedNameTable {
  private static final long FIRST_MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final int MAX_ATTEMPT_COUNT = 64;
  private static final int SLOT_BITS = 8;
  private static final int PREFIX_BYTES = 2 * Long.BYTES;

  /** For each length, the masks of the prefix's two words. */
  private static final long[] MASKS = new long[2 * Long.SIZE];

  static {
    for (int index = 0; index < MASKS.length; index++) {
      int byteCount = Math.max(0, index / 2 - (index % 2) * Long.BYTES);
      MASKS[index] = byteCount >= Long.BYTES ? -1 : (1L << (byteCount * Byte.SIZE)) - 1;
    }
  }

  private record Entry(int fieldIndex, long firstWord, long secondWord, int length, Text name) {}

  private final @Nullable Entry[] slots = new Entry[1 << SLOT_BITS];
  private long multiplier = FIRST_MULTIPLIER;

  QuotedNameTable(List<FieldSpec> fields, String padding) {
    List<Entry> entries = new ArrayList<>();
    for (int index = 0; index < fields.size(); index++) {
      FieldSpec field = fields.get(index);
      if (field.unwrapOptional().children().isEmpty() && !JsonScanner.needsEscapes(field.name())) {
        // The first member has no padding before it.
        for (String separator : Stream.of(",", "," + padding).distinct().toList()) {
          Text name = Text.of(separator + "\"" + field.name() + "\":" + padding);
          byte[] prefix = Arrays.copyOf(name.getArray(), PREFIX_BYTES);
          entries.add(
              new Entry(
                  index,
                  Words.getWord(prefix, 0),
                  Words.getWord(prefix, Long.BYTES),
                  name.getLength(),
                  name));
        }
      }
    }
    for (int attempt = 1; !assignSlots(entries) && attempt < MAX_ATTEMPT_COUNT; attempt++) {
      multiplier *= FIRST_MULTIPLIER;
    }
  }

  /**
   * Returns the index of the field that the range names, or -1. It must begin with {@code
   * separator}.
   */
  int findField(byte[] array, int start, int length, int separator) {
    if (start > array.length - PREFIX_BYTES) {
      return -1;
    }
    int maskIndex = 2 * (length & (Long.SIZE - 1));
    long first = (Words.getWord(array, start) ^ separator ^ ',') & MASKS[maskIndex];
    long second = Words.getWord(array, start + Long.BYTES) & MASKS[maskIndex + 1];
    Entry entry = slots[computeSlot(first, second)];
    return entry != null
            && entry.firstWord() == first
            && entry.secondWord() == second
            && entry.length() == length
            && (length <= PREFIX_BYTES || entry.name().equals(Text.wrap(array, start, length)))
        ? entry.fieldIndex()
        : -1;
  }

  /** Returns whether no two entries share a slot. */
  private boolean assignSlots(List<Entry> entries) {
    Arrays.fill(slots, null);
    entries.forEach(entry -> slots[computeSlot(entry.firstWord(), entry.secondWord())] = entry);
    return Arrays.stream(slots).filter(Objects::nonNull).count() == entries.size();
  }

  private int computeSlot(long first, long second) {
    return (int) (((first + second) * multiplier) >>> (Long.SIZE - SLOT_BITS));
  }
}
