package dev.gtflow.api.codec;

import java.util.Arrays;

/** A reusable, growing output buffer for codecs. */
public final class Encoder {
  /** The largest encoded size of a number or a length. */
  static final int MAX_NUMBER_BYTES = 10;

  private static final int WORD_PAYLOAD_BITS = 56;

  private byte[] array = new byte[64];
  private int length;

  /** Returns the backing array, which a later write may replace. */
  public byte[] getArray() {
    return array;
  }

  public int getLength() {
    return length;
  }

  /** Discards the content and keeps the backing array. */
  public void reset() {
    length = 0;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(array, length);
  }

  public void writeBoolean(boolean value) {
    reserveBytes(1);
    array[length++] = (byte) (value ? 1 : 0);
  }

  public void writeInt(int value) {
    writeLong(value);
  }

  public void writeLong(long value) {
    writeUnsigned((value << 1) ^ (value >> 63));
  }

  /** Appends an unsigned varint. */
  public void writeUnsigned(long value) {
    reserveBytes(2 * Long.BYTES);
    if (value >>> 7 == 0) {
      array[length++] = (byte) value;
    } else if (value >>> WORD_PAYLOAD_BITS != 0) {
      Words.setWord(array, length, spreadBits(value) | Words.HIGH_BITS);
      length += Long.BYTES;
      writeShortUnsigned(value >>> WORD_PAYLOAD_BITS);
    } else {
      writeShortUnsigned(value);
    }
  }

  public void writeDouble(double value) {
    reserveBytes(Long.BYTES);
    Words.setWord(array, length, Double.doubleToLongBits(value));
    length += Long.BYTES;
  }

  /** Appends a placeholder for an unsigned varint, and returns its position. */
  public int reserveCount() {
    writeUnsigned(0);
    return length - 1;
  }

  /** Replaces a placeholder, and moves the bytes after it if the count needs more than one. */
  public void setCount(int position, int count) {
    if (count <= Byte.MAX_VALUE) {
      array[position] = (byte) count;
      return;
    }
    byte[] tail = Arrays.copyOfRange(array, position + 1, length);
    length = position;
    writeUnsigned(count);
    writeRaw(tail, 0, tail.length);
  }

  /** Appends bytes without a length prefix. */
  public void writeRaw(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, offset, array, length, byteCount);
    length += byteCount;
  }

  /** Appends an ASCII string, or returns false for any other. */
  boolean tryWriteAscii(String value, boolean hasLengthPrefix) {
    if (!CompactStrings.isLatin1(value)) {
      return false;
    }
    byte[] bytes = CompactStrings.getLatin1Bytes(value);
    if (!Utf8.isAscii(bytes, 0, bytes.length)) {
      return false;
    }
    if (hasLengthPrefix) {
      writeUnsigned(bytes.length);
    }
    writeRaw(bytes, 0, bytes.length);
    return true;
  }

  /** Writes up to 56 bits with one store, since a loop would mispredict the length. */
  private void writeShortUnsigned(long value) {
    long groups = spreadBits(value);
    int lastByteShift = (Long.SIZE - 1 - Long.numberOfLeadingZeros(groups | 1)) & -Byte.SIZE;
    Words.setWord(array, length, groups | (Words.HIGH_BITS & ~(-1L << lastByteShift)));
    length += (lastByteShift >>> 3) + 1;
  }

  /** Moves each 7-bit group of the low 56 bits into a byte of its own. */
  private static long spreadBits(long value) {
    long halves = (value & 0x0FFFFFFFL) | ((value << 4) & 0x0FFFFFFF00000000L);
    long quarters = (halves & 0x00003FFF00003FFFL) | ((halves << 2) & 0x3FFF00003FFF0000L);
    return quarters + (quarters & 0x3F803F803F803F80L);
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), array.length * 2));
    }
  }
}
