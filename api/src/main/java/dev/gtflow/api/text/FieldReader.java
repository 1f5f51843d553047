package dev.gtflow.api.text;

import static dev.gtflow.api.codec.Words.getWord;
import static dev.gtflow.api.text.AsciiWords.convertDigits;
import static dev.gtflow.api.text.AsciiWords.countIdentifierCharacters;
import static dev.gtflow.api.text.AsciiWords.findNonDigit;
import static dev.gtflow.api.text.ScalarFields.extractField;
import static dev.gtflow.api.text.ScalarFields.findFieldEnd;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import java.util.stream.LongStream;

/**
 * Reads and validates the fields of one delimited line, from left to right. There is no quoting,
 * and U+0020 around a field is ignored.
 *
 * <p>No input makes a read throw. After an invalid or missing field the results are meaningless, so
 * read all fields and then call {@link #isLineValid}. Keep the reader in a local variable: the JIT
 * compiler then holds it in registers.
 */
public final class FieldReader {
  private static final int MAX_DIGITS = 18;

  /** A read may start one byte after the line and inspect two words. */
  private static final int PADDING_BYTES = 1 + 2 * Long.BYTES;

  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10).limit(9).toArray();

  private final char delimiter;
  private final byte[] array;
  private final int lineEnd;
  private int position;
  private boolean hasInvalidField;

  /**
   * Starts at the first field of {@code line}.
   *
   * @param delimiter an ASCII character that occurs in neither identifiers nor decimals
   */
  public FieldReader(Text line, char delimiter) {
    if (delimiter > Byte.MAX_VALUE
        || delimiter == '.'
        || countIdentifierCharacters(delimiter) > 0) {
      throw new IllegalArgumentException(
          "delimiter '" + delimiter + "' must be ASCII and none of A-Z a-z 0-9 _ - .");
    }
    byte[] source = line.getArray();
    int offset = line.getOffset();
    if (source.length - offset - line.getLength() < PADDING_BYTES) {
      source = Arrays.copyOfRange(source, offset, offset + line.getLength() + PADDING_BYTES);
      offset = 0;
    }
    this.delimiter = delimiter;
    this.array = source;
    this.position = offset;
    this.lineEnd = offset + line.getLength();
  }

  /** Returns whether every field was valid and none remains. */
  public boolean isLineValid() {
    return !hasInvalidField && position == lineEnd + 1;
  }

  // Each read tries eight bytes at a time, and otherwise falls back to static methods. A shared
  // instance method would be too rare to inline, so the reader would escape to the heap.

  /** Reads any field, which may be empty. */
  public Text readText() {
    Text field = extractField(array, position, lineEnd, delimiter);
    position = findFieldEnd(array, position, lineEnd, delimiter) + 1;
    return field;
  }

  /** Reads 1 to {@code maxLength} characters of {@code A-Z a-z 0-9 _ -}. */
  public Text readIdentifier(int maxLength) {
    int start = position;
    int length = countIdentifierCharacters(getWord(array, start));
    for (int lastCount = length; lastCount == Long.BYTES && start + length < lineEnd; ) {
      lastCount = countIdentifierCharacters(getWord(array, start + length));
      length += lastCount;
    }
    if (length == 0 || length > maxLength || !tryConsumeField(length)) {
      Text field = extractField(array, position, lineEnd, delimiter);
      position = findFieldEnd(array, position, lineEnd, delimiter) + 1;
      hasInvalidField |= !ScalarFields.isIdentifier(field, maxLength);
      start = field.getOffset();
      length = field.getLength();
    }
    // One allocation site for both branches, which escape analysis can remove.
    return Text.wrap(array, start, length);
  }

  /** Reads an integer of 1 to {@code maxDigits} digits, at most 18, without a sign. */
  public long readUnsigned(int maxDigits) {
    checkDigitCount(maxDigits);
    long head = getWord(array, position);
    int length = findNonDigit(head, 0);
    long value;
    if (length < Long.BYTES || maxDigits < Long.BYTES) {
      value = convertDigits(head, length, maxDigits);
    } else {
      // A leading zero lets the tail have no digits of its own.
      long tail = (getWord(array, position + Long.BYTES) << Byte.SIZE) | '0';
      int tailLength = findNonDigit(tail, 0) - 1;
      value =
          convertDigits(head, Long.BYTES, Long.BYTES) * POWERS_OF_TEN[tailLength]
              + convertDigits(tail, tailLength + 1, maxDigits - Long.BYTES);
      length = Long.BYTES + tailLength;
    }
    if (length < 1 || length > maxDigits || !tryConsumeField(length)) {
      value =
          ScalarFields.parseUnsigned(extractField(array, position, lineEnd, delimiter), maxDigits);
      position = findFieldEnd(array, position, lineEnd, delimiter) + 1;
      hasInvalidField |= value == ScalarFields.INVALID;
    }
    return value;
  }

  /**
   * Reads {@code -?[0-9]+(\.[0-9]+)?}, and returns it times 10 to the power of {@code scale},
   * truncated toward zero. The sum of the arguments is at most 18. Fields with exactly {@code
   * scale} fraction digits are the fastest.
   */
  public long readDecimal(int maxIntegerDigits, int scale) {
    checkDigitCount(maxIntegerDigits + scale);
    long head = getWord(array, position);
    int pointIndex = findNonDigit(head, 1);
    long tail = getWord(array, position + pointIndex);
    // Signs are unpredictable, so a minus becomes a leading zero without a branch.
    int signLength = ((((int) head & 0xFF) ^ '-') - 1) >>> 31;
    head += signLength * (long) ('0' - '-');
    if (scale > 0
        && (((int) head ^ '0') & 0xFF) <= 9
        && pointIndex > signLength
        && pointIndex - signLength <= maxIntegerDigits
        && (byte) tail == '.'
        && findNonDigit(tail, 1) > scale
        && tryConsumeField(pointIndex + 1 + scale)) {
      long magnitude =
          convertDigits(head, pointIndex, maxIntegerDigits) * POWERS_OF_TEN[scale]
              + convertDigits(tail >>> Byte.SIZE, scale, scale);
      return (magnitude ^ -signLength) + signLength;
    }
    long value =
        ScalarFields.parseDecimal(
            extractField(array, position, lineEnd, delimiter), maxIntegerDigits, scale);
    position = findFieldEnd(array, position, lineEnd, delimiter) + 1;
    hasInvalidField |= value == ScalarFields.INVALID;
    return value;
  }

  /** Consumes the next field if it is empty, and returns whether it was. */
  public boolean skipIfEmpty() {
    int end = position;
    while (array[end] == ' ' && end < lineEnd && delimiter != ' ') {
      end++;
    }
    return tryConsumeField(end - position);
  }

  /** Moves to the next field if the current one has exactly {@code length} bytes. */
  private boolean tryConsumeField(int length) {
    int end = position + length;
    if (end < lineEnd ? array[end] == delimiter : end == lineEnd) {
      position = end + 1;
      return true;
    }
    return false;
  }

  private static void checkDigitCount(int digitCount) {
    if (digitCount > MAX_DIGITS) {
      throw new IllegalArgumentException(
          "a long holds " + MAX_DIGITS + " digits, not " + digitCount);
    }
  }
}
