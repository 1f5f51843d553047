package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** The header fields and length-prefixed items of collections that are packed in byte arrays. */
public final class PackedBytes {
  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());

  /** A length below this is one byte. Any other is this byte, followed by an int. */
  private static final int LONG_LENGTH_MARK = 0xFF;

  private PackedBytes() {}

  public static int getInt(byte[] bytes, int position) {
    return (int) INT.get(bytes, position);
  }

  public static void setInt(byte[] bytes, int position, int value) {
    INT.set(bytes, position, value);
  }

  public static void addToInt(byte[] bytes, int position, int amount) {
    setInt(bytes, position, getInt(bytes, position) + amount);
  }

  public static int computeItemSize(int length) {
    return length + (length < LONG_LENGTH_MARK ? 1 : 1 + Integer.BYTES);
  }

  public static Text getItem(byte[] bytes, int position) {
    int length = getLength(bytes, position);
    return Text.wrap(bytes, position + computeItemSize(length) - length, length);
  }

  /** Returns the position after the item. */
  public static int skipItem(byte[] bytes, int position) {
    return position + computeItemSize(getLength(bytes, position));
  }

  /** Returns the position after the item. */
  public static int setItem(byte[] bytes, int position, Text item) {
    int length = item.getLength();
    bytes[position] = (byte) Math.min(length, LONG_LENGTH_MARK);
    if (length >= LONG_LENGTH_MARK) {
      setInt(bytes, position + 1, length);
    }
    int end = position + computeItemSize(length);
    System.arraycopy(item.getArray(), item.getOffset(), bytes, end - length, length);
    return end;
  }

  private static int getLength(byte[] bytes, int position) {
    int length = Byte.toUnsignedInt(bytes[position]);
    return length < LONG_LENGTH_MARK ? length : getInt(bytes, position + 1);
  }
}
