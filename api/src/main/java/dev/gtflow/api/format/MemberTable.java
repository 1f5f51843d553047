package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Finds a record's field by the name of a JSON member. */
final class MemberTable {
  private static final long CASE_BITS = 0x2020202020202020L;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final Text[] names;
  private final List<String> decodedNames;
  private final boolean hasOnlyAsciiNames;

  /** Field indexes or -1, with linear probing. The hash ignores the case of ASCII letters. */
  private final int[] slots;

  MemberTable(List<FieldSpec> fields) {
    names = fields.stream().map(field -> Text.of(field.name())).toArray(Text[]::new);
    decodedNames = fields.stream().map(FieldSpec::name).toList();
    hasOnlyAsciiNames = Arrays.stream(names).allMatch(ScalarParser::isAscii);
    slots = new int[Integer.highestOneBit(names.length + 1) * 8];
    Arrays.fill(slots, -1);
    for (int index = 0; index < names.length; index++) {
      int slot = computeSlot(names[index]);
      while (slots[slot] >= 0) {
        slot = getNextSlot(slot);
      }
      slots[slot] = index;
    }
  }

  Text getName(int fieldIndex) {
    return names[fieldIndex];
  }

  /** Returns the index of the field with exactly this name, or -1. */
  int findField(Text name) {
    int slot = computeSlot(name);
    while (slots[slot] >= 0 && !names[slots[slot]].equals(name)) {
      slot = getNextSlot(slot);
    }
    return slots[slot];
  }

  /** Returns the index of a field whose name differs at most in its letter case, or -1. */
  int findFieldIgnoringCase(Text name) {
    if (!hasOnlyAsciiNames || !ScalarParser.isAscii(name)) {
      String decoded = name.toString();
      return IntStream.range(0, names.length)
          .filter(index -> decodedNames.get(index).equalsIgnoreCase(decoded))
          .findFirst()
          .orElse(-1);
    }
    int slot = computeSlot(name);
    while (slots[slot] >= 0
        && (names[slots[slot]].getLength() != name.getLength()
            || !names[slots[slot]].toString().equalsIgnoreCase(name.toString()))) {
      slot = getNextSlot(slot);
    }
    return slots[slot];
  }

  private int computeSlot(Text name) {
    int length = Math.min(name.getLength(), Long.BYTES - 1);
    long prefix = Words.getPartialWord(name.getArray(), name.getOffset(), length) | CASE_BITS;
    return (int) (((prefix + name.getLength()) * MULTIPLIER) >>> 48) & (slots.length - 1);
  }

  private int getNextSlot(int slot) {
    return (slot + 1) & (slots.length - 1);
  }
}
