package dev.gtflow.api.text;

import static dev.gtflow.api.codec.Words.HIGH_BITS;

/**
 * Classifies and converts eight ASCII characters at once, packed in a little-endian word.
 *
 * <p>A run is the word's first 0 to 7 characters of one class. Its <i>end bit</i> is the lowest bit
 * of the byte after it. Multiplying by that bit replaces bit counts, variable shifts and table
 * lookups, none of which the JIT compiler of JDK 17 vectorizes.
 */
final class AsciiWords {
  static final int MAX_RUN_LENGTH = 7;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long ZERO_DIGITS = '0' * LOW_BITS;

  private AsciiWords() {}

  static long repeatCharacter(char character) {
    return character * LOW_BITS;
  }

  /** Returns all bits if {@code word} starts with {@code character}, and otherwise 0. */
  static long matchFirstCharacter(long word, long character) {
    return (((word & 0xFF) ^ character) - 1) >> 63;
  }

  /** Sets the high bit of the first non-digit, and of no earlier byte. */
  static long markNonDigits(long word) {
    long digits = word ^ ZERO_DIGITS;
    return ((digits + (0x7F - 9) * LOW_BITS) | digits) & HIGH_BITS;
  }

  /** Sets the high bit of each ASCII byte from {@code first} to {@code last}. */
  static long markRange(long word, char first, char last) {
    return (word + (0x80 - first) * LOW_BITS) ^ (word + (0x7F - last) * LOW_BITS);
  }

  /** Sets the high bit of each ASCII letter. */
  static long markLetters(long word) {
    return markRange(word | (0x20 * LOW_BITS), 'a', 'z');
  }

  /** Returns the end bit of the run before the first byte whose high bit is in {@code marks}. */
  static long findEndBit(long marks) {
    return ((marks ^ (marks - 1)) >>> Byte.SIZE) + 1;
  }

  static long getRunLength(long endBit) {
    return selectByte(0x00_01_02_03_04_05_06_07L, endBit);
  }

  /** Returns the largest power of 10 whose cube does not exceed 10^length. */
  static long getWeightRoot(long endBit) {
    return selectByte(0x01_01_01_0A_0A_0A_64_64L, endBit);
  }

  /** Returns 10^length divided by the cube of {@link #getWeightRoot}. */
  static long getWeightRemainder(long endBit) {
    return selectByte(0x01_0A_64_01_0A_64_01_0AL, endBit);
  }

  /** Returns 0 if the run is followed by the character that {@code terminators} repeats. */
  static long compareTerminator(long word, long endBit, long terminators) {
    return (word ^ terminators) & ((endBit << Byte.SIZE) - endBit);
  }

  /** Returns the number whose square, as a factor, shifts by 7 - length bytes. */
  static long getShiftRoot(long endBit) {
    long factor = selectByte(0x80_40_20_10_08_04_02_01L, endBit);
    long square = factor * factor;
    return square * square;
  }

  /** Moves a run of digits to the end of the word, as values with leading zeros. */
  static long alignInteger(long word, long shiftRoot) {
    return ((word ^ ZERO_DIGITS) * shiftRoot * shiftRoot) << Byte.SIZE;
  }

  /** Moves a run of digits up by {@code shift} bits, as values with trailing zeros. */
  static long alignFraction(long word, long endBit, int shift) {
    return ((word ^ ZERO_DIGITS) & (endBit - 1)) << shift;
  }

  /** Converts eight digit values, of which the first is the most significant. */
  static long convertDigits(long digits) {
    // Each multiplication combines neighbours: digits to pairs, pairs to fours, fours to eight.
    long pairs = (digits * (1 + (10 << 8))) >>> 8;
    long fours = ((pairs & 0x00FF00FF00FF00FFL) * (1 + (100 << 16))) >>> 16;
    return ((fours & 0x0000FFFF0000FFFFL) * (1 + (10_000L << 32))) >>> 32;
  }

  /** Returns the byte of {@code table} whose index from the left is the run's length. */
  private static long selectByte(long table, long endBit) {
    return (table * endBit) >>> 56;
  }
}
