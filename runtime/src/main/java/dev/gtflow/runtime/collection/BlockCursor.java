package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import java.util.Arrays;

/**
 * Decodes the records of {@link AppendedEntries}. A subkey is a position of eight bytes and an id.
 * A <em>complete</em> record has lengths and shares nothing with its predecessor.
 *
 * <pre>
 * record = count of shared position bytes and HAS_LENGTHS, (id length, value length)?,
 *          other position bytes, id, value
 * </pre>
 */
final class BlockCursor {
  static final int HAS_LENGTHS = 0x10;

  private static final int COMPLETE_HEADER_BYTES = 3;
  private static final byte[] NO_BYTES = {};

  private byte[] records = NO_BYTES;
  private byte[] subkey = NO_BYTES;
  private int offset;
  private int end;
  private long position;
  private int idLength;
  private int valueLength;

  /** Returns the position of the complete record at {@code offset}. */
  static long readPosition(byte[] records, int offset) {
    return Subkeys.getPosition(records, offset + COMPLETE_HEADER_BYTES, Long.BYTES);
  }

  /** Returns a view of the subkey of the complete record at {@code offset}. */
  static Text readSubkey(byte[] records, int offset) {
    int idLength = Byte.toUnsignedInt(records[offset + 1]);
    return Text.wrap(records, offset + COMPLETE_HEADER_BYTES, Long.BYTES + idLength);
  }

  /** Moves before the record at {@code start}, which must be complete. */
  void open(byte[] array, int start, int endOffset) {
    records = array;
    offset = start;
    end = endOffset;
  }

  boolean next() {
    if (offset == end) {
      return false;
    }
    int header = records[offset++];
    if (header >= HAS_LENGTHS) {
      idLength = Byte.toUnsignedInt(records[offset++]);
      valueLength = Byte.toUnsignedInt(records[offset++]);
    }
    int suffixLength = Long.BYTES - (header & ~HAS_LENGTHS);
    offset += suffixLength;
    position =
        suffixLength == Long.BYTES
            ? Words.getWordBefore(records, offset) ^ Long.MIN_VALUE
            : (position & (-1L << (Byte.SIZE * suffixLength)))
                | Words.getPartialWordBefore(records, offset, suffixLength);
    offset += idLength + valueLength;
    return true;
  }

  long getPosition() {
    return position;
  }

  boolean hasSubkey(Text other, long otherPosition) {
    return position == otherPosition
        && other.getLength() == Long.BYTES + idLength
        && Arrays.equals(
            records,
            getIdOffset(),
            offset - valueLength,
            other.getArray(),
            other.getOffset() + Long.BYTES,
            other.getOffset() + other.getLength());
  }

  /** See {@link LargeCollection#prefetch}. */
  long prefetch(int depth) {
    return depth == 0 ? offset : records[Math.min(offset + Long.BYTES, end - 1)];
  }

  /** Returns a number that is equal for records with the same two lengths. */
  int getLengths() {
    return idLength << Byte.SIZE | valueLength;
  }

  byte[] getRecords() {
    return records;
  }

  /** Returns the offset of the id, which the value follows. */
  int getIdOffset() {
    return offset - valueLength - idLength;
  }

  /** Returns the size of the records that follow this one. */
  int getRemainingBytes() {
    return end - offset;
  }

  /**
   * Makes this record complete by overwriting the end of its predecessors, and returns its start.
   */
  int completeRecord() {
    int start = offset - valueLength - idLength - Long.BYTES - COMPLETE_HEADER_BYTES;
    records[start] = HAS_LENGTHS;
    records[start + 1] = (byte) idLength;
    records[start + 2] = (byte) valueLength;
    Subkeys.setPosition(records, start + COMPLETE_HEADER_BYTES, position);
    return start;
  }

  /** Returns a view that is valid until the next call. */
  Text getSubkey() {
    if (subkey.length < Long.BYTES + idLength) {
      subkey = new byte[Long.BYTES + 2 * idLength];
    }
    Subkeys.setPosition(subkey, 0, position);
    System.arraycopy(records, offset - valueLength - idLength, subkey, Long.BYTES, idLength);
    return Text.wrap(subkey, 0, Long.BYTES + idLength);
  }

  Text getValue() {
    return Text.wrap(records, offset - valueLength, valueLength);
  }
}
