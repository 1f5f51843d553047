package dev.gtflow.runtime.run.format;

import static dev.gtflow.runtime.run.format.PageLayout.COVERS;
import static dev.gtflow.runtime.run.format.PageLayout.EXPIRES;
import static dev.gtflow.runtime.run.format.PageLayout.HAS_ATTRIBUTES;
import static dev.gtflow.runtime.run.format.PageLayout.HAS_POSITION_LENGTH;
import static dev.gtflow.runtime.run.format.PageLayout.HAS_VALUE_LENGTH;
import static dev.gtflow.runtime.run.format.PageLayout.KIND_MASK;
import static dev.gtflow.runtime.run.format.PageLayout.SUFFIX_MASK;

import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;

/**
 * Iterates over the keys of a verified data page, and over each key's records. It allocates
 * nothing.
 */
public final class PageDecoder {
  private static final RecordKind[] KINDS = RecordKind.values();

  private final Position position = new Position();
  private byte[] data = Bytes.EMPTY.array();
  private int pageEnd;
  private boolean isLastKeyContinued;
  private long baseExpiry;
  private int offset;
  private int recordsEnd;
  private long hash;
  private int keyOffset;
  private int keyLength;
  private long attributes;
  private long expiry;
  private int valueOffset;
  private int valueLength;

  /** Moves before the first key of {@code page}. */
  public void openPage(Bytes page) {
    data = page.array();
    pageEnd = page.end() - PageLayout.CHECKSUM_BYTES;
    isLastKeyContinued = data[page.offset()] != 0;
    baseExpiry = (long) PageLayout.LONG.get(data, page.offset() + 1);
    recordsEnd = page.offset() + PageLayout.DATA_HEADER_BYTES;
    hash = 0;
  }

  /** Moves before the first record of the next key, unless the page has none. */
  public boolean nextKey() {
    if (recordsEnd == pageEnd) {
      return false;
    }
    offset = recordsEnd;
    hash += readVarLong();
    keyLength = (int) readVarLong();
    keyOffset = offset;
    offset += keyLength;
    int recordsLength = (int) readVarLong();
    recordsEnd = offset + recordsLength;
    position.moveToKeyStart();
    attributes = 0;
    valueLength = 0;
    expiry = baseExpiry;
    return true;
  }

  /** Moves to the first later key that is not below the key of {@code target}, if there is one. */
  public boolean seekKey(Address target) {
    while (nextKey()) {
      if (compareKey(target) >= 0) {
        return true;
      }
    }
    return false;
  }

  /** Moves to the key's next record, unless this page has none. */
  public boolean nextRecord() {
    if (offset == recordsEnd) {
      return false;
    }
    int header = data[offset++] & 0xFF;
    int suffixLength = header < SUFFIX_MASK ? header : readFields(header);
    copySuffix(offset, suffixLength);
    offset += suffixLength;
    if ((attributes & EXPIRES) != 0) {
      long zigzag = readVarLong();
      expiry += (zigzag >>> 1) ^ -(zigzag & 1);
    }
    valueOffset = offset;
    offset += (attributes & KIND_MASK) == 0 ? valueLength : 0;
    return true;
  }

  /**
   * Moves over the following records while they are below {@code limit} and differ from the present
   * one only in their subkey's bytes and their short value. That takes a few nanoseconds for each,
   * and their encoding stays valid behind any copy of the present record.
   *
   * @param limit must be above the present position
   * @param maxBytes the size after which no more records are skipped
   * @return the number of records
   */
  public int skipSimilarRecords(Position limit, int maxBytes) {
    if ((attributes & EXPIRES) != 0 || getKind() == RecordKind.RANGE_END || offset == recordsEnd) {
      return 0;
    }
    boolean isPut = getKind() == RecordKind.PUT;
    int storedLength = isPut ? valueLength : 0;
    byte[] page = data;

    int length = position.length;
    int end = offset + Math.min(maxBytes, recordsEnd - offset);
    int maxSuffixLength = Math.min(SUFFIX_MASK - 1, length - Position.COLUMN_BYTES);
    int matchLength = position.countSharedBytes(limit);
    int next = offset;
    int count = 0;
    for (; next < end; count++) {
      int suffixLength = page[next] & 0xFF;
      int suffixStart = next + 1;
      int nextLength = storedLength;
      if (suffixLength > maxSuffixLength) {
        suffixLength ^= HAS_VALUE_LENGTH;
        if (suffixLength > maxSuffixLength || page[suffixStart] < 0) {
          break;
        }
        nextLength = page[suffixStart++];
      }
      int sharedLength = length - suffixLength;
      // Otherwise it shares the byte in which its predecessor is below the limit.
      if (sharedLength <= matchLength) {
        matchLength = matchSuffix(suffixStart - sharedLength, sharedLength, limit);
        if (matchLength < 0) {
          break;
        }
      }
      copySuffix(suffixStart, suffixLength);
      storedLength = nextLength;
      next = suffixStart + suffixLength + storedLength;
    }
    offset = next;
    valueOffset = next - storedLength;
    valueLength = isPut ? storedLength : valueLength;
    return count;
  }

  /** Returns whether the next page starts with more records of the present key. */
  public boolean isKeyContinued() {
    return isLastKeyContinued && recordsEnd == pageEnd;
  }

  /** Returns a decoder at the same record, which then moves independently. */
  public PageDecoder copy() {
    PageDecoder copy = new PageDecoder();
    copy.position.copyFrom(position);
    copy.data = data;
    copy.pageEnd = pageEnd;
    copy.isLastKeyContinued = isLastKeyContinued;
    copy.baseExpiry = baseExpiry;
    copy.offset = offset;
    copy.recordsEnd = recordsEnd;
    copy.hash = hash;
    copy.keyOffset = keyOffset;
    copy.keyLength = keyLength;
    copy.attributes = attributes;
    copy.expiry = expiry;
    copy.valueOffset = valueOffset;
    copy.valueLength = valueLength;
    return copy;
  }

  /** Returns the unsigned routing hash. */
  public long getHash() {
    return hash;
  }

  public Bytes getKey() {
    return new Bytes(data, keyOffset, keyLength);
  }

  public int compareKey(PageDecoder other) {
    return compareKey(other.hash, other.data, other.keyOffset, other.keyLength);
  }

  public int compareKey(Address other) {
    return compareKey(
        other.hash(), other.key().array(), other.key().offset(), other.key().length());
  }

  /** Returns an object that changes with each record. */
  public Position getPosition() {
    return position;
  }

  public RecordKind getKind() {
    return KINDS[(int) attributes & KIND_MASK];
  }

  /**
   * Returns whether a range tombstone covers the positions between this record and the key's next
   * one, or the key's end. It hides only the records of older runs.
   */
  public boolean coversSuccessors() {
    return (attributes & COVERS) != 0;
  }

  public int getSchema() {
    return (int) (attributes >>> PageLayout.SCHEMA_SHIFT);
  }

  public long getExpiry() {
    return (attributes & EXPIRES) != 0 ? expiry : PageLayout.NO_EXPIRY;
  }

  /** Returns a view of a put's value, which retains the page. */
  public Bytes getValue() {
    return new Bytes(data, valueOffset, valueLength);
  }

  private int compareKey(long otherHash, byte[] key, int start, int length) {
    return hash != otherHash
        ? Long.compare(hash, otherHash)
        : Arrays.compareUnsigned(
            data, keyOffset, keyOffset + keyLength, key, start, start + length);
  }

  /** Returns the length of the suffix. */
  private int readFields(int header) {
    if ((header & HAS_ATTRIBUTES) != 0) {
      attributes = readVarLong();
    }
    if ((header & HAS_POSITION_LENGTH) != 0) {
      position.resize((int) readVarLong());
    }
    if ((header & HAS_VALUE_LENGTH) != 0) {
      valueLength = (int) readVarLong();
    }
    return (header & SUFFIX_MASK) == SUFFIX_MASK ? (int) readVarLong() : header & SUFFIX_MASK;
  }

  /**
   * Returns the length of the common prefix of {@code limit} and the position whose bytes from
   * {@code start} on are at {@code origin + start}, or -1 unless that position is lower.
   */
  private int matchSuffix(int origin, int start, Position limit) {
    int end = Math.min(position.length, limit.length);
    for (int i = start; i < end; i++) {
      if (data[origin + i] != limit.bytes[i]) {
        return Byte.compareUnsigned(data[origin + i], limit.bytes[i]) < 0 ? i : -1;
      }
    }
    return position.length < limit.length ? end : -1;
  }

  private void copySuffix(int start, int suffixLength) {
    Position.copyPadded(data, start, position.bytes, position.length - suffixLength, suffixLength);
  }

  /** Returns the offset in {@link #getPageArray} that follows the present record. */
  int getRecordEnd() {
    return offset;
  }

  byte[] getPageArray() {
    return data;
  }

  private long readVarLong() {
    long value = 0;
    for (int shift = 0; ; shift += 7) {
      byte next = data[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
  }
}
