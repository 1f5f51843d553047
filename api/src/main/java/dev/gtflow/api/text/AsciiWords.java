package dev.gtflow.api.text;

import static dev.gtflow.api.codec.Words.HIGH_BITS;

/**
 * Classifies and converts eight ASCII characters at once, packed in a little-endian word. Carries
 * only reach later bytes, so they cannot disturb a count of leading characters.
 */
final class AsciiWords {
  private static final long LOW_BITS = 0x0101010101010101L;

  private static final long ZERO_DIGITS = '0' * LOW_BITS;

  private AsciiWords() {}

  /** Returns the index of the first non-digit at or after {@code fromIndex}, or 8. */
  static int findNonDigit(long word, int fromIndex) {
    long nonDigits =
        (word + (0x7F - '9') * LOW_BITS) | (word - (ZERO_DIGITS << (fromIndex * Byte.SIZE)));
    return Long.numberOfTrailingZeros(nonDigits & (HIGH_BITS << (fromIndex * Byte.SIZE))) >>> 3;
  }

  /** Returns whether {@code word} starts with a decimal point and {@code digitCount} digits. */
  static boolean isFraction(long word, int digitCount) {
    long offsets = word ^ (ZERO_DIGITS - '0' + '.');
    long mismatches = (offsets + ((0x7F - 9) * LOW_BITS + 9)) | offsets;
    return digitCount < Long.BYTES
        && (mismatches & (HIGH_BITS >>> ((7 - digitCount) * Byte.SIZE))) == 0;
  }

  /** Returns how many leading bytes are in {@code A-Z a-z 0-9 _ -}. */
  static int countIdentifierCharacters(long word) {
    long matches =
        matchRange(word | (0x20 * LOW_BITS), 'a', 'z')
            | matchRange(word, '0', '9')
            | matchRange(word, '_', '_')
            | matchRange(word, '-', '-');
    return Long.numberOfTrailingZeros((~matches | word) & HIGH_BITS) >>> 3;
  }

  /** Converts the first 1 to 8 digits, of which all but the last {@code maxDigits} are zero. */
  static long convertDigits(long word, int digitCount, int maxDigits) {
    long digits = (word - ZERO_DIGITS) << (-digitCount * Byte.SIZE);
    if (maxDigits == 1) {
      return digits >>> 56;
    }
    // Each multiplication combines neighbours: digits to pairs, pairs to fours, fours to eight.
    if (maxDigits <= 4) {
      int pairs = ((int) (digits >>> 32) * (1 + (10 << 8))) >>> 8;
      int value = ((pairs & 0x00FF00FF) * (1 + (100 << 16))) >>> 16;
      return value;
    }
    long pairs = (digits * (1 + (10 << 8))) >>> 8;
    long fours = ((pairs & 0x00FF00FF00FF00FFL) * (1 + (100 << 16))) >>> 16;
    return ((fours & 0x0000FFFF0000FFFFL) * (1 + (10_000L << 32))) >>> 32;
  }

  /** Sets the high bit of each ASCII byte from {@code first} to {@code last}. */
  private static long matchRange(long word, char first, char last) {
    return (word + (0x80 - first) * LOW_BITS) ^ (word + (0x7F - last) * LOW_BITS);
  }
}
