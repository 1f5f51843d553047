package dev.gtflow.api.codec;

import java.util.Arrays;

/** A reusable, growing output buffer for codecs. */
public final class Encoder {
  private static final int MAX_VARINT_BYTES = 10;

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
    reserveBytes(MAX_VARINT_BYTES);
    byte[] target = array;
    int position = length;
    long remainingBits = value;
    while ((remainingBits & ~0x7FL) != 0) {
      target[position++] = (byte) (remainingBits | 0x80);
      remainingBits >>>= 7;
    }
    target[position++] = (byte) remainingBits;
    length = position;
  }

  public void writeDouble(double value) {
    reserveBytes(Long.BYTES);
    Words.setWord(array, length, Double.doubleToLongBits(value));
    length += Long.BYTES;
  }

  /** Appends bytes without a length prefix. */
  public void writeRaw(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, offset, array, length, byteCount);
    length += byteCount;
  }

  private void reserveBytes(int byteCount) {
    if (byteCount > array.length - length) {
      array = Arrays.copyOf(array, Math.max(Math.addExact(length, byteCount), array.length * 2));
    }
  }
}
