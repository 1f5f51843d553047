package dev.gtflow.api.text;

import static dev.gtflow.api.codec.Words.HIGH_BITS;

/**
 * Classifies and converts eight ASCII characters at once. The last one is a word's lowest byte.
 *
 * <p>A run is the word's last 0 to 7 characters of one class, and its terminator is the character
 * before it. A <i>run mask</i> covers the bytes of both. The functions use only constant shifts,
 * additions and bitwise operations, which all vector instruction sets have for 64-bit lanes.
 */
final class AsciiWords {
  static final int MAX_RUN_LENGTH = 7;

  /** 10 to the power of {@link #MAX_RUN_LENGTH}. */
  static final long MAX_RUN_WEIGHT = 10_000_000;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long ZERO_DIGITS = '0' * LOW_BITS;

  private AsciiWords() {}

  static long repeatCharacter(char character) {
    return character * LOW_BITS;
  }

  /** Returns all bits if {@code value} is 0, and otherwise 0. */
  static long matchZero(long value) {
    return ((value | -value) >>> 63) - 1;
  }

  /** Returns the mask of the lowest 1 to 8 bytes. */
  static long createLowMask(int byteCount) {
    return -1L >>> (Long.SIZE - byteCount * Byte.SIZE);
  }

  /** Returns the number of digits, from 0 to 8, with which {@code word} ends. */
  static int countDigits(long word) {
    return Long.numberOfTrailingZeros(markNonDigits(word)) / Byte.SIZE;
  }

  /** Returns the character that precedes the last 0 to 7 ones. */
  static char getCharacter(long word, int followingCount) {
    return (char) ((word >>> (followingCount * Byte.SIZE)) & 0xFF);
  }

  /** Replaces each digit by its value. */
  static long subtractZeros(long word) {
    return word ^ ZERO_DIGITS;
  }

  /** Sets the high bit of the lowest non-digit, and of no lower byte. */
  static long markNonDigits(long word) {
    long digits = subtractZeros(word);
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

  /**
   * Returns the run mask whose terminator is the lowest byte with its high bit in {@code marks}.
   */
  static long findRunMask(long marks) {
    return marks ^ (marks - 1);
  }

  static long countBytes(long runMask) {
    long sum = runMask & LOW_BITS;
    sum += sum >>> 32;
    sum += sum >>> 16;
    return (sum + (sum >>> 8)) & 0xFF;
  }

  static long getTerminatorMask(long runMask) {
    return runMask ^ (runMask >>> Byte.SIZE);
  }

  /** Returns 0 if the terminator is the character that {@code terminators} repeats. */
  static long compareTerminator(long word, long runMask, long terminators) {
    return (word ^ terminators) & getTerminatorMask(runMask);
  }

  /** Returns the value of each digit of a run in its byte. */
  static long extractDigits(long word, long runMask) {
    return subtractZeros(word) & (runMask >>> Byte.SIZE);
  }

  /** Adds 8 + 2 times each odd byte to the one below it. */
  static long combineDigits(long digits) {
    return (digits + (digits >>> 5) + (digits >>> 7)) & 0x00FF00FF00FF00FFL;
  }

  /** Adds 64 + 32 + 4 times each odd 16-bit value to the one below it. */
  static long combinePairs(long pairs) {
    return (pairs + (pairs >>> 10) + (pairs >>> 11) + (pairs >>> 14)) & 0x0000FFFF0000FFFFL;
  }

  /** Adds 8192 + 2048 - 256 + 16 times the upper half to the lower one. */
  static long combineHalves(long halves) {
    return (halves + (halves >>> 19) + (halves >>> 21) - (halves >>> 24) + (halves >>> 28))
        & 0xFFFFFFFFL;
  }
}
