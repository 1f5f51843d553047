package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;

/**
 * A subkey identifies an entry of one collection, and sorts by its unsigned bytes. Its
 * <em>position</em> is its first eight bytes as a signed number of the same order. Bounds and range
 * deletions refer only to positions.
 */
public final class Subkeys {
  private Subkeys() {}

  public static long getPosition(Text subkey) {
    return getPosition(subkey.getArray(), subkey.getOffset(), subkey.getLength());
  }

  static long getPosition(byte[] array, int offset, int length) {
    long word =
        length < Long.BYTES
            ? Words.getPartialWord(array, offset, length)
            : Words.getWord(array, offset);
    return Long.reverseBytes(word) ^ Long.MIN_VALUE;
  }

  /** Writes the eight bytes of {@code position} at {@code offset}. */
  public static void setPosition(byte[] array, int offset, long position) {
    Words.setWord(array, offset, Long.reverseBytes(position ^ Long.MIN_VALUE));
  }

  /** Returns the lowest subkey of {@code position}. Shorter subkeys are padded with zeros. */
  public static Text createLowest(long position) {
    byte[] bytes = new byte[Long.BYTES];
    setPosition(bytes, 0, position);
    int zeroCount = Long.numberOfTrailingZeros(position ^ Long.MIN_VALUE) / Byte.SIZE;
    return Text.wrap(bytes, 0, Long.BYTES - zeroCount);
  }

  /** Returns the lowest subkey above {@code subkey}. */
  static Text createSuccessor(Text subkey) {
    byte[] bytes = new byte[subkey.getLength() + 1];
    System.arraycopy(subkey.getArray(), subkey.getOffset(), bytes, 0, subkey.getLength());
    return Text.wrap(bytes, 0, bytes.length);
  }
}
