package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/**
 * Parses one field byte by byte. This defines the syntax; {@link FieldReader} uses it for every
 * field that its word-at-a-time code does not cover.
 */
final class ScalarFields {
  /** The result for an invalid number. */
  static final long INVALID = Long.MIN_VALUE;

  private ScalarFields() {}

  static int findFieldEnd(byte[] array, int fieldStart, int lineEnd, char delimiter) {
    int end = fieldStart;
    while (end < lineEnd && array[end] != delimiter) {
      end++;
    }
    return end;
  }

  /** Returns a field without its surrounding spaces. It is empty if the line has ended. */
  static Text extractField(byte[] array, int fieldStart, int lineEnd, char delimiter) {
    int start = Math.min(fieldStart, lineEnd);
    int end = findFieldEnd(array, start, lineEnd, delimiter);
    while (start < end && array[start] == ' ') {
      start++;
    }
    while (start < end && array[end - 1] == ' ') {
      end--;
    }
    return Text.wrap(array, start, end - start);
  }

  static boolean isIdentifier(Text field, int maxLength) {
    boolean isValid = field.getLength() > 0 && field.getLength() <= maxLength;
    for (int index = 0; isValid && index < field.getLength(); index++) {
      byte next = field.getByte(index);
      isValid = next == '_' || next == '-' || (next > 0 && Character.isLetterOrDigit(next));
    }
    return isValid;
  }

  static long parseUnsigned(Text field, int maxDigits) {
    int length = field.getLength();
    return length <= maxDigits && hasOnlyDigits(field, 0, length)
        ? appendDigits(0, field, 0, length)
        : INVALID;
  }

  static long parseDecimal(Text field, int maxIntegerDigits, int scale) {
    int length = field.getLength();
    int signLength = length > 0 && field.getByte(0) == '-' ? 1 : 0;
    int pointIndex = signLength;
    while (pointIndex < length && field.getByte(pointIndex) != '.') {
      pointIndex++;
    }
    if (pointIndex - signLength > maxIntegerDigits
        || !hasOnlyDigits(field, signLength, pointIndex)
        || (pointIndex < length && !hasOnlyDigits(field, pointIndex + 1, length))) {
      return INVALID;
    }
    long integer = appendDigits(0, field, signLength, pointIndex);
    long magnitude = appendDigits(integer, field, pointIndex + 1, pointIndex + 1 + scale);
    return signLength == 0 ? magnitude : -magnitude;
  }

  private static boolean hasOnlyDigits(Text field, int fromIndex, int toIndex) {
    for (int index = fromIndex; index < toIndex; index++) {
      if (field.getByte(index) < '0' || field.getByte(index) > '9') {
        return false;
      }
    }
    return fromIndex < toIndex;
  }

  /** Appends a range of digits to {@code prefix}; those beyond the field's end count as zero. */
  private static long appendDigits(long prefix, Text field, int fromIndex, int toIndex) {
    long value = prefix;
    for (int index = fromIndex; index < toIndex; index++) {
      value = value * 10 + (index < field.getLength() ? field.getByte(index) - '0' : 0);
    }
    return value;
  }
}
