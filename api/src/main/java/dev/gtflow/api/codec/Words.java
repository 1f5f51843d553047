package dev.gtflow.api.codec;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Access to byte arrays as little-endian 64-bit words. */
public final class Words {
  /** The top bit of every byte. */
  public static final long HIGH_BITS = 0x8080808080808080L;

  /** The bottom bit of every byte. */
  public static final long LOW_BITS = 0x0101010101010101L;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle HALF_WORD =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  public static long getWord(byte[] array, int offset) {
    return (long) WORD.get(array, offset);
  }

  public static void setWord(byte[] array, int offset, long word) {
    WORD.set(array, offset, word);
  }

  /** Returns {@code length} bytes, from 0 to 7, in the low bytes of a word; the rest are zero. */
  public static long getPartialWord(byte[] array, int offset, int length) {
    if (offset <= array.length - Long.BYTES) {
      return getWord(array, offset) & ~(-1L << (length * Byte.SIZE));
    }
    if (length == 0) {
      return 0;
    }
    int end = offset + length;
    if (end >= Long.BYTES) {
      return getWord(array, end - Long.BYTES) >>> (-length * Byte.SIZE);
    }
    // These loads overlap, so that no loop depends on the length.
    if (length >= Integer.BYTES) {
      return getHalfWord(array, offset)
          | (getHalfWord(array, end - Integer.BYTES) << ((length - Integer.BYTES) * Byte.SIZE));
    }
    return (array[offset] & 0xFF)
        | ((array[offset + length / 2] & 0xFF) << (length / 2 * Byte.SIZE))
        | ((array[end - 1] & 0xFF) << ((length - 1) * Byte.SIZE));
  }

  private static long getHalfWord(byte[] array, int offset) {
    return Integer.toUnsignedLong((int) HALF_WORD.get(array, offset));
  }

  /** Returns the index of the first {@code character}, which is ASCII, or {@code end}. */
  public static int findByte(byte[] array, int start, int end, int character) {
    int position = start;
    for (; position <= end - Long.BYTES; position += Long.BYTES) {
      long word = getWord(array, position) ^ (LOW_BITS * character);
      long zeroBytes = (word - LOW_BITS) & ~word & HIGH_BITS;
      if (zeroBytes != 0) {
        return position + Long.numberOfTrailingZeros(zeroBytes) / Byte.SIZE;
      }
    }
    while (position < end && array[position] != character) {
      position++;
    }
    return position;
  }

  /** Returns the eight bytes before {@code end} in big-endian order. */
  public static long getWordBefore(byte[] array, int end) {
    return Long.reverseBytes(getWord(array, end - Long.BYTES));
  }

  /** Returns {@code length} bytes, from 0 to 7, before {@code end} in big-endian order. */
  public static long getPartialWordBefore(byte[] array, int end, int length) {
    if (end >= Long.BYTES) {
      return getWordBefore(array, end) & ~(-1L << (length * Byte.SIZE));
    }
    long word = 0;
    for (int index = end - length; index < end; index++) {
      word = (word << Byte.SIZE) | (array[index] & 0xFF);
    }
    return word;
  }
}
