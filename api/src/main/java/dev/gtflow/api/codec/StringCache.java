package dev.gtflow.api.codec;

/**
 * The short strings that a decoder has created lately. State repeats keys and names, and finding a
 * string costs a fraction of creating it.
 */
final class StringCache {
  private static final int INDEX_BITS = 8;
  private static final int MAX_LENGTH = 15;
  private static final int LENGTH_SHIFT = 56;
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  private final long[] words = new long[2 << INDEX_BITS];
  private final String[] strings = new String[1 << INDEX_BITS];

  String decode(byte[] array, int offset, int length) {
    if (length > MAX_LENGTH) {
      return Utf8.decode(array, offset, length);
    }
    long first =
        length < Long.BYTES
            ? Words.getPartialWord(array, offset, length)
            : Words.getWord(array, offset);
    long second = (length + 1L) << LENGTH_SHIFT;
    if (length > Long.BYTES) {
      second |= Words.getPartialWord(array, offset + Long.BYTES, length - Long.BYTES);
    }
    int index = (int) (((first * MULTIPLIER + second) * MULTIPLIER) >>> (Long.SIZE - INDEX_BITS));
    if (words[2 * index] != first || words[2 * index + 1] != second) {
      strings[index] = Utf8.decode(array, offset, length);
      words[2 * index] = first;
      words[2 * index + 1] = second;
    }
    return strings[index];
  }
}
