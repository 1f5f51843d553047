package dev.gtflow.api.format;

import static dev.gtflow.api.codec.Words.LOW_BITS;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The text between the values of one valid JSON line. A producer usually writes every line alike,
 * so comparing that text replaces the search for separators and the lookup of names.
 */
final class JsonLayout {
  /** The bytes that {@link Member#isAt} may read beyond a member's prefix. */
  static final int MAX_OVERRUN_BYTES = 2 * Long.BYTES;

  /** What precedes one value: a brace or comma, the name, a colon, and any whitespace. */
  static final class Member {
    /** The index of the member's field, or -1 if the record has none. */
    final int fieldIndex;

    final int prefixLength;
    private final byte[] prefix;
    private final long firstWord;
    private final long secondWord;
    private final long firstMask;
    private final long secondMask;

    private Member(int fieldIndex, byte[] prefix) {
      this.fieldIndex = fieldIndex;
      this.prefix = prefix;
      prefixLength = prefix.length;
      byte[] words = Arrays.copyOf(prefix, MAX_OVERRUN_BYTES);
      firstWord = Words.getWord(words, 0);
      secondWord = Words.getWord(words, Long.BYTES);
      Arrays.fill(words, 0, Math.min(prefixLength, words.length), (byte) -1);
      firstMask = Words.getWord(words, 0);
      secondMask = Words.getWord(words, Long.BYTES);
    }

    /** Returns whether the prefix starts at {@code start}, and ends before {@code limit}. */
    boolean isAt(byte[] array, int start, int limit) {
      long difference =
          ((Words.getWord(array, start) ^ firstWord) & firstMask)
              | ((Words.getWord(array, start + Long.BYTES) ^ secondWord) & secondMask);
      return difference == 0
          && prefixLength < limit - start
          && (prefixLength <= MAX_OVERRUN_BYTES
              || Arrays.equals(array, start, start + prefixLength, prefix, 0, prefixLength));
    }
  }

  /** In the order of the line. No two have the same field. */
  final Member[] members;

  private JsonLayout(List<Member> members) {
    this.members = members.toArray(Member[]::new);
  }

  /** Returns null for an invalid line, and for one whose names only the parser can judge. */
  static @Nullable JsonLayout describeLine(Text line, MemberTable names) {
    List<Member> members = new ArrayList<>();
    BitSet seenFields = new BitSet();
    JsonScanner scanner = new JsonScanner(line);
    try {
      int start = line.getOffset();
      for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.advanceMember()) {
        Text name = scanner.readName();
        int index = names.findField(name);
        if (index < 0 ? names.findFieldIgnoringCase(name) >= 0 : seenFields.get(index)) {
          return null;
        }
        if (index >= 0) {
          seenFields.set(index);
        }
        members.add(
            new Member(index, Arrays.copyOfRange(line.getArray(), start, scanner.findToken())));
        scanner.skipValue();
        start = scanner.getPosition();
      }
    } catch (InvalidRecordException e) {
      return null;
    }
    return new JsonLayout(members);
  }

  /**
   * Returns the index after the usual characters of a number or a literal. A comma or a brace must
   * follow, with {@link #MAX_OVERRUN_BYTES} after it.
   */
  static int skipBareValue(byte[] array, int start) {
    for (int position = start; ; position += Long.BYTES) {
      long word = Words.getWord(array, position);
      // Marks the first byte below the minus sign, or above the letters, and no earlier one.
      long marks = ((word - '-' * LOW_BITS) | (word + (0x7F - 'z') * LOW_BITS)) & Words.HIGH_BITS;
      if (marks != 0) {
        return position + (Long.numberOfTrailingZeros(marks) >>> 3);
      }
    }
  }
}
