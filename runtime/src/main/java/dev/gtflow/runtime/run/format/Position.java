package dev.gtflow.runtime.run.format;

import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;
import java.util.HexFormat;

/**
 * A mutable location within a key: two big-endian bytes of the column, and then the subkey. The
 * unsigned order of these bytes is the order of records.
 */
public final class Position {
  /** One more column is reserved for the end of this column's range tombstone. */
  public static final int MAX_COLUMN = 0xFFFE;

  static final int COLUMN_BYTES = 2;

  /** The spare bytes at the end of a target of {@link #copyPadded}. */
  static final int PADDING_BYTES = 2 * Long.BYTES;

  /** A position that follows all records of a key. It must not be changed. */
  public static final Position KEY_END = new Position(MAX_COLUMN + 1, Bytes.wrap(new byte[1]));

  byte[] bytes = new byte[24 + PADDING_BYTES];
  int length = COLUMN_BYTES;

  /** Creates the first position of a key. */
  public Position() {}

  public Position(int column, Bytes subkey) {
    set(column, subkey.array(), subkey.offset(), subkey.length());
  }

  /** Returns the position that follows all subkeys of {@code column}. */
  public static Position createColumnEnd(int column) {
    return new Position(column + 1, Bytes.EMPTY);
  }

  /** Copies bytes, and may overwrite the padding behind them. For a few, that beats a call. */
  static void copyPadded(byte[] source, int start, byte[] target, int targetStart, int length) {
    if (length <= PADDING_BYTES && start + PADDING_BYTES <= source.length) {
      PageLayout.LONG.set(target, targetStart, (long) PageLayout.LONG.get(source, start));
      PageLayout.LONG.set(
          target, targetStart + Long.BYTES, (long) PageLayout.LONG.get(source, start + Long.BYTES));
    } else {
      System.arraycopy(source, start, target, targetStart, length);
    }
  }

  public int getColumn() {
    return (bytes[0] & 0xFF) << Byte.SIZE | (bytes[1] & 0xFF);
  }

  /** Returns a view that is valid until this position changes. */
  public Bytes getSubkey() {
    return new Bytes(bytes, COLUMN_BYTES, length - COLUMN_BYTES);
  }

  /**
   * Returns the subkey's first eight bytes, padded with zeros. Its unsigned order is the subkeys'.
   */
  long getSubkeyPrefix() {
    long prefix = Long.reverseBytes((long) PageLayout.LONG.get(bytes, COLUMN_BYTES));
    int subkeyLength = length - COLUMN_BYTES;
    return subkeyLength >= Long.BYTES ? prefix : prefix & ~(-1L >>> (Byte.SIZE * subkeyLength));
  }

  public int compareWith(Position other) {
    int index = countSharedBytes(other);
    return index == length || index == other.length
        ? length - other.length
        : Byte.compareUnsigned(bytes[index], other.bytes[index]);
  }

  /** Compares whole words, which the padding allows. */
  int countSharedBytes(Position other) {
    int end = Math.min(length, other.length);
    for (int i = 0; i < end; i += Long.BYTES) {
      long difference =
          (long) PageLayout.LONG.get(bytes, i) ^ (long) PageLayout.LONG.get(other.bytes, i);
      if (difference != 0) {
        return Math.min(end, i + Long.numberOfTrailingZeros(difference) / Byte.SIZE);
      }
    }
    return end;
  }

  public void copyFrom(Position other) {
    resize(other.length);
    copyPadded(other.bytes, 0, bytes, 0, length);
  }

  /** Moves to the least position above this one. */
  public void moveToSuccessor() {
    resize(length + 1);
    bytes[length - 1] = 0;
  }

  void set(int column, byte[] subkey, int offset, int subkeyLength) {
    resize(COLUMN_BYTES + subkeyLength);
    bytes[0] = (byte) (column >>> Byte.SIZE);
    bytes[1] = (byte) column;
    copyPadded(subkey, offset, bytes, COLUMN_BYTES, subkeyLength);
  }

  /** Keeps the length. The bytes after the first eight are at {@code offset}. */
  void replaceSubkey(long prefix, byte[] source, int offset) {
    PageLayout.LONG.set(bytes, COLUMN_BYTES, Long.reverseBytes(prefix));
    copyPadded(
        source, offset, bytes, COLUMN_BYTES + Long.BYTES, length - COLUMN_BYTES - Long.BYTES);
  }

  void moveToKeyStart() {
    length = COLUMN_BYTES;
    bytes[0] = 0;
    bytes[1] = 0;
  }

  /** Keeps the bytes below the old and the new length. */
  void resize(int newLength) {
    if (newLength + PADDING_BYTES > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (newLength + PADDING_BYTES));
    }
    length = newLength;
  }

  @Override
  public String toString() {
    return getColumn() + "/" + HexFormat.of().formatHex(bytes, COLUMN_BYTES, length);
  }
}
