package dev.gtflow.api.text;

import dev.gtflow.api.codec.Text;

/**
 * Reads and validates the fields of a delimited line, from left to right. There is no quoting, and
 * U+0020 around a field is ignored.
 *
 * <p>No read throws. After an invalid or missing field the results are meaningless, so read all
 * fields and then call {@link #isLineValid}. A reader is reusable and not thread-safe.
 */
public final class FieldReader {
  private final byte delimiter;
  private byte[] array = {};
  private int position;
  private int lineEnd;
  private int fieldStart;
  private int fieldEnd;
  private boolean isValid;

  public FieldReader(char delimiter) {
    this.delimiter = (byte) delimiter;
  }

  public void reset(Text line) {
    array = line.getArray();
    position = line.getOffset();
    lineEnd = position + line.getLength();
    isValid = true;
  }

  /** Returns whether every field was valid and none remains. */
  public boolean isLineValid() {
    return isValid && position == lineEnd + 1;
  }

  /** Reads 1 to {@code maxLength} characters of {@code A-Z a-z 0-9 _ -}. */
  public Text readIdentifier(int maxLength) {
    advanceField();
    isValid &= fieldEnd > fieldStart && fieldEnd - fieldStart <= maxLength;
    for (int index = fieldStart; index < fieldEnd; index++) {
      byte next = array[index];
      isValid &= next == '_' || next == '-' || (next > 0 && Character.isLetterOrDigit(next));
    }
    return Text.wrap(array, fieldStart, fieldEnd - fieldStart);
  }

  /** Reads an integer of 1 to {@code maxDigits} digits, at most 18, without a sign. */
  public long readUnsigned(int maxDigits) {
    advanceField();
    return parseDigits(fieldStart, fieldEnd, maxDigits);
  }

  /** Reads {@code -?[0-9]+(\.[0-9]+)?} times 10 to the {@code scale}, truncated toward zero. */
  public long readDecimal(int maxIntegerDigits, int scale) {
    advanceField();
    boolean isNegative = fieldStart < fieldEnd && array[fieldStart] == '-';
    int start = isNegative ? fieldStart + 1 : fieldStart;
    int point = start;
    while (point < fieldEnd && array[point] != '.') {
      point++;
    }
    long value = parseDigits(start, point, maxIntegerDigits);
    if (point < fieldEnd) {
      parseDigits(point + 1, fieldEnd, Integer.MAX_VALUE);
    }
    for (int index = point + 1; index <= point + scale; index++) {
      value = value * 10 + (index < fieldEnd ? array[index] - '0' : 0);
    }
    return isNegative ? -value : value;
  }

  /** Consumes the next field if it is empty, and returns whether it was. */
  public boolean skipIfEmpty() {
    int start = position;
    advanceField();
    if (fieldStart < fieldEnd) {
      position = start;
    }
    return fieldStart == fieldEnd;
  }

  private long parseDigits(int start, int end, int maxDigits) {
    isValid &= end > start && end - start <= maxDigits;
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = array[index] - '0';
      isValid &= digit >= 0 && digit <= 9;
      value = value * 10 + digit;
    }
    return value;
  }

  private void advanceField() {
    isValid &= position <= lineEnd;
    int start = Math.min(position, lineEnd);
    int end = start;
    while (end < lineEnd && array[end] != delimiter) {
      end++;
    }
    position = end + 1;
    while (start < end && array[start] == ' ') {
      start++;
    }
    while (start < end && array[end - 1] == ' ') {
      end--;
    }
    fieldStart = start;
    fieldEnd = end;
  }
}
