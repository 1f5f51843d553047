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

  byte[] bytes = new byte[24];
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

  /** Returns a position that follows all records of a key. */
  public static Position createKeyEnd() {
    return new Position(MAX_COLUMN + 1, Bytes.wrap(new byte[1]));
  }

  public int getColumn() {
    return (bytes[0] & 0xFF) << Byte.SIZE | (bytes[1] & 0xFF);
  }

  /** Returns a view that is valid until this position changes. */
  public Bytes getSubkey() {
    return new Bytes(bytes, COLUMN_BYTES, length - COLUMN_BYTES);
  }

  public int compareWith(Position other) {
    return Arrays.compareUnsigned(bytes, 0, length, other.bytes, 0, other.length);
  }

  public void copyFrom(Position other) {
    resize(other.length);
    System.arraycopy(other.bytes, 0, bytes, 0, length);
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
    System.arraycopy(subkey, offset, bytes, COLUMN_BYTES, subkeyLength);
  }

  void moveToKeyStart() {
    length = COLUMN_BYTES;
    bytes[0] = 0;
    bytes[1] = 0;
  }

  /** Keeps the bytes below the old and the new length. */
  void resize(int newLength) {
    if (newLength > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(newLength, 2 * bytes.length));
    }
    length = newLength;
  }

  @Override
  public String toString() {
    return getColumn() + "/" + HexFormat.of().formatHex(bytes, COLUMN_BYTES, length);
  }
}
