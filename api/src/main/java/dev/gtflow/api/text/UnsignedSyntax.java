package dev.gtflow.api.text;

import static dev.gtflow.api.codec.Words.getWord;
import static dev.gtflow.api.text.AsciiWords.convertDigits;
import static dev.gtflow.api.text.AsciiWords.findNonDigit;

import dev.gtflow.api.codec.Text;
import java.util.stream.LongStream;

/** An integer without a sign. */
record UnsignedSyntax(int maxDigits) implements FieldSyntax {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(8).toArray();

  @Override
  public long parseScalar(Text field) {
    int length = field.getLength();
    return length <= maxDigits && hasOnlyDigits(field, 0, length)
        ? appendDigits(0, field, 0, length)
        : INVALID;
  }

  @Override
  public int parseWords(Slot slot, int position, byte[] array, int lineEnd, long[] values) {

    long head = getWord(array, position);
    int length = slot.clampLength(findNonDigit(head, 0), position, lineEnd);
    long value;
    if (length < Long.BYTES || maxDigits < Long.BYTES) {
      value = convertDigits(head, length, maxDigits);
    } else {
      // A leading zero lets the tail have no digits of its own.
      long tail = (getWord(array, position + Long.BYTES) << Byte.SIZE) | '0';
      int tailLength = slot.clampLength(findNonDigit(tail, 0) - 1, position + Long.BYTES, lineEnd);
      value =
          convertDigits(head, Long.BYTES, Long.BYTES) * POWERS_OF_TEN[tailLength & 7]
              + convertDigits(tail, tailLength + 1, maxDigits - Long.BYTES);
      length = Long.BYTES + tailLength;
    }
    if (length < 1 || length > maxDigits) {
      return NO_MATCH;
    }
    return slot.finishField(
        value, position + (maxDigits == 1 ? 1 : length), array, lineEnd, values);
  }

  /** Returns whether a range of {@code field} consists of one or more digits. */
  static boolean hasOnlyDigits(Text field, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      if (field.getByte(index) < '0' || field.getByte(index) > '9') {
        return false;
      }
    }
    return fromIndex < toIndex;
  }

  /** Appends a range of digits to {@code prefix}; those beyond the field's end count as zero. */
  static long appendDigits(long prefix, Text field, int fromIndex, int toIndex) {
    long value = prefix;
    for (int index = fromIndex; index < toIndex; index++) {
      value = value * 10 + (index < field.getLength() ? field.getByte(index) - '0' : 0);
    }
    return value;
  }
}
