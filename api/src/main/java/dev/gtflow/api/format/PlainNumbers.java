package dev.gtflow.api.format;

import static dev.gtflow.api.codec.Words.HIGH_BITS;
import static dev.gtflow.api.codec.Words.LOW_BITS;

import dev.gtflow.api.codec.Words;

/**
 * Converts the usual forms of numbers eight digits at a time; {@link NumberParser} has the rest.
 */
final class PlainNumbers {
  static final long NOT_PLAIN = Long.MIN_VALUE;

  private static final long ZERO_DIGITS = '0' * LOW_BITS;
  private static final long WORD_WEIGHT = 100_000_000;

  private PlainNumbers() {}

  /**
   * Returns an integer of up to 16 digits if {@code scale} is 0, and otherwise a decimal of up to 7
   * integer digits and 8 fraction digits that needs no truncation.
   */
  static long parseNumber(byte[] array, int start, int end, int scale, boolean allowsLeadingZeros) {
    if (end <= start || end > array.length - Long.BYTES) {
      return NOT_PLAIN;
    }
    return scale == 0
        ? parseInteger(array, start, end, allowsLeadingZeros)
        : parseDecimal(array, start, end, scale, allowsLeadingZeros);
  }

  /** Like {@link #parseNumber}, but returns NaN for the other forms. */
  static double parseDouble(byte[] array, int start, int end, boolean allowsLeadingZeros) {
    int scale = Math.max(0, end - 1 - Words.findByte(array, start, end, '.'));
    long digits = parseNumber(array, start, end, scale, allowsLeadingZeros);
    // Zero would lose its sign. Both operands are exact, so the quotient is correctly rounded.
    return digits != 0
            && digits >= -NumberParser.MAX_EXACT_DOUBLE
            && digits <= NumberParser.MAX_EXACT_DOUBLE
        ? (double) digits / (double) NumberParser.POWERS_OF_TEN[scale]
        : Double.NaN;
  }

  private static long parseInteger(byte[] array, int start, int end, boolean allowsLeadingZeros) {
    long value = parseUnsigned(array, start, end, allowsLeadingZeros);
    // NOT_PLAIN is its own negation.
    return value == NOT_PLAIN && array[start] == '-'
        ? -parseUnsigned(array, start + 1, end, allowsLeadingZeros)
        : value;
  }

  private static long parseUnsigned(byte[] array, int start, int end, boolean allowsLeadingZeros) {
    long word = Words.getWord(array, start) ^ ZERO_DIGITS;
    int length = end - start;
    if (hasLeadingZero(word) && !allowsLeadingZeros) {
      return NOT_PLAIN;
    }
    if (length <= Long.BYTES) {
      long digits = keepBytes(word, length);
      return length > 0 && markNonDigits(digits) == 0 ? combineDigits(digits) : NOT_PLAIN;
    }
    long highDigits = keepBytes(word, length - Long.BYTES);
    long lowDigits = Words.getWord(array, end - Long.BYTES) ^ ZERO_DIGITS;
    return length <= 2 * Long.BYTES && (markNonDigits(highDigits) | markNonDigits(lowDigits)) == 0
        ? combineDigits(highDigits) * WORD_WEIGHT + combineDigits(lowDigits)
        : NOT_PLAIN;
  }

  private static long parseDecimal(
      byte[] array, int start, int end, int scale, boolean allowsLeadingZeros) {
    // The signs of measurements are unpredictable, so this has no branch.
    int signLength = (((array[start] & 0xFF) ^ '-') - 1) >>> 31;
    long word = Words.getWord(array, start + signLength) ^ ZERO_DIGITS;
    if (hasLeadingZero(word) && !allowsLeadingZeros) {
      return NOT_PLAIN;
    }
    return (parseMagnitude(array, word, start + signLength, end, scale) ^ -signLength) + signLength;
  }

  /** Also true for a zero before one of the six characters after 9, which no number contains. */
  private static boolean hasLeadingZero(long digits) {
    return (digits & 0xF0FF) == 0;
  }

  private static long parseMagnitude(byte[] array, long word, int start, int end, int scale) {
    int integerLength = Long.numberOfTrailingZeros(markNonDigits(word)) >>> 3;
    if (integerLength == 0 || integerLength + scale > NumberParser.MAX_DIGITS) {
      return NOT_PLAIN;
    }
    long integer =
        combineDigits(keepBytes(word, integerLength)) * NumberParser.POWERS_OF_TEN[scale];
    int point = start + integerLength;
    if (point == end) {
      return integer;
    }
    int fractionLength = end - point - 1;
    if (fractionLength <= 0
        || fractionLength > Math.min(scale, Long.BYTES)
        || array[point] != '.') {
      return NOT_PLAIN;
    }
    long fraction = keepBytes(Words.getWord(array, point + 1) ^ ZERO_DIGITS, fractionLength);
    return markNonDigits(fraction) == 0
        ? integer + combineDigits(fraction) * NumberParser.POWERS_OF_TEN[scale - fractionLength]
        : NOT_PLAIN;
  }

  /** Keeps the first 1 to 8 bytes, after as many zeros as fill the word. */
  private static long keepBytes(long word, int byteCount) {
    return word << (-byteCount * Byte.SIZE);
  }

  /** Sets the high bit of the first byte above 9, and of no earlier one. */
  static long markNonDigits(long digits) {
    return ((digits + (0x7F - 9) * LOW_BITS) | digits) & HIGH_BITS;
  }

  /** Each multiplication adds a lane, times its weight, to the next one. */
  private static long combineDigits(long digits) {
    long pairs = ((digits * ((10 << 8) + 1)) >>> 8) & 0x00FF00FF00FF00FFL;
    long halves = ((pairs * ((100 << 16) + 1)) >>> 16) & 0x0000FFFF0000FFFFL;
    return (halves * ((10_000L << 32) + 1)) >>> 32;
  }
}
