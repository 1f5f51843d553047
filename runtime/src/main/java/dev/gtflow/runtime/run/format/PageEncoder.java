package dev.gtflow.runtime.run.format;

import static dev.gtflow.runtime.run.format.PageLayout.DATA_HEADER_BYTES;
import static dev.gtflow.runtime.run.format.PageLayout.EXPIRES;
import static dev.gtflow.runtime.run.format.PageLayout.HAS_ATTRIBUTES;
import static dev.gtflow.runtime.run.format.PageLayout.HAS_POSITION_LENGTH;
import static dev.gtflow.runtime.run.format.PageLayout.HAS_VALUE_LENGTH;
import static dev.gtflow.runtime.run.format.PageLayout.KIND_MASK;
import static dev.gtflow.runtime.run.format.PageLayout.NO_EXPIRY;
import static dev.gtflow.runtime.run.format.PageLayout.SUFFIX_MASK;

import dev.gtflow.protocol.wire.Bytes;
import java.util.Arrays;

/**
 * Encodes one data page at a time. A record is relative to its key's previous one, and a key's
 * records carry their total length, so that a search skips a key without decoding it.
 */
final class PageEncoder {
  /**
   * An upper bound of the varints of a record or a key, of the growth of the key's length, and of
   * the padding.
   */
  private static final int MAX_FIELD_BYTES = 48 + Position.PADDING_BYTES;

  private static final int NO_KEY = -1;

  private final Position position = new Position();
  private byte[] buffer = new byte[256];
  private int size = DATA_HEADER_BYTES;
  private int recordsStart = NO_KEY;
  private long hash;
  private long attributes;
  private int valueLength;
  private long baseExpiry = NO_EXPIRY;
  private long expiry;

  int getSize() {
    return size;
  }

  boolean isEmpty() {
    return size == DATA_HEADER_BYTES;
  }

  void startKey(long keyHash, byte[] key, int keyLength) {
    endKey();
    ensureCapacity(keyLength);
    writeVarLong(keyHash - hash);
    writeVarLong(keyLength);
    Position.copyPadded(key, 0, buffer, size, keyLength);
    size += keyLength + 1;
    recordsStart = size;
    hash = keyHash;
    position.moveToKeyStart();
    attributes = 0;
    valueLength = 0;
    expiry = baseExpiry;
  }

  /** Only a put has a value, and only one with {@link PageLayout#EXPIRES} an expiry. */
  void addRecord(
      Position next, long nextAttributes, long nextExpiry, byte[] value, int offset, int length) {
    ensureCapacity(next.length + length);
    int sharedLength = position.countSharedBytes(next);
    int suffixLength = next.length - sharedLength;
    int headerOffset = size++;
    int header = Math.min(suffixLength, SUFFIX_MASK);
    if (nextAttributes != attributes) {
      header |= HAS_ATTRIBUTES;
      attributes = nextAttributes;
      writeVarLong(attributes);
    }
    if (next.length != position.length) {
      header |= HAS_POSITION_LENGTH;
      position.resize(next.length);
      writeVarLong(next.length);
    }
    if (length != valueLength && (attributes & KIND_MASK) == 0) {
      header |= HAS_VALUE_LENGTH;
      valueLength = length;
      writeVarLong(length);
    }
    if (suffixLength >= SUFFIX_MASK) {
      writeVarLong(suffixLength);
    }
    buffer[headerOffset] = (byte) header;
    Position.copyPadded(next.bytes, sharedLength, position.bytes, sharedLength, suffixLength);
    Position.copyPadded(next.bytes, sharedLength, buffer, size, suffixLength);
    size += suffixLength;
    if ((attributes & EXPIRES) != 0) {
      writeExpiry(nextExpiry);
    }
    Position.copyPadded(value, offset, buffer, size, length);
    size += length;
  }

  /**
   * Appends encoded records that follow a record equal to the last one of this page.
   *
   * @param last is at the last of them
   */
  void addEncodedRecords(int offset, PageDecoder last) {
    int length = last.getRecordEnd() - offset;
    ensureCapacity(length);
    System.arraycopy(last.getPageArray(), offset, buffer, size, length);
    size += length;
    position.copyFrom(last.getPosition());
    valueLength = last.getKind() == RecordKind.PUT ? last.getValue().length() : valueLength;
  }

  /** Returns whether {@link #addSimilarRecord} may follow the last record. */
  boolean acceptsSimilarRecord() {
    return (attributes & (KIND_MASK | PageLayout.COVERS | EXPIRES)) == 0
        && position.length - Position.COLUMN_BYTES < SUFFIX_MASK;
  }

  /**
   * See {@link RunWriter#tryPutSimilar}. It loads nothing that it has just stored, which is slow.
   */
  void addSimilarRecord(long previousPrefix, long prefix, byte[] source, int offset) {
    int restLength = position.length - Position.COLUMN_BYTES - Long.BYTES;
    int sharedLength = Long.numberOfLeadingZeros(prefix ^ previousPrefix) / Byte.SIZE;
    ensureCapacity(position.length + valueLength);
    buffer[size++] = (byte) (Long.BYTES - sharedLength + restLength);
    PageLayout.LONG.set(buffer, size, Long.reverseBytes(prefix << (Byte.SIZE * sharedLength)));
    size += Long.BYTES - sharedLength;
    Position.copyPadded(source, offset, buffer, size, restLength + valueLength);
    size += restLength + valueLength;
    position.replaceSubkey(prefix, source, offset);
  }

  /** Returns the page's content, which is valid until the next key starts. */
  Bytes finishPage(boolean isKeyContinued) {
    endKey();
    buffer[0] = (byte) (isKeyContinued ? 1 : 0);
    PageLayout.LONG.set(buffer, 1, baseExpiry);
    Bytes content = new Bytes(buffer, 0, size);
    size = DATA_HEADER_BYTES;
    hash = 0;
    baseExpiry = NO_EXPIRY;
    return content;
  }

  private void writeExpiry(long nextExpiry) {
    if (baseExpiry == NO_EXPIRY) {
      baseExpiry = nextExpiry;
      expiry = nextExpiry;
    }
    long delta = nextExpiry - expiry;
    writeVarLong((delta << 1) ^ (delta >> 63));
    expiry = nextExpiry;
  }

  /** Writes the length of the key's records, for which one byte was reserved. */
  private void endKey() {
    if (recordsStart == NO_KEY) {
      return;
    }
    int length = size - recordsStart;
    int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(length)) / 7;
    if (extraBytes > 0) {
      System.arraycopy(buffer, recordsStart, buffer, recordsStart + extraBytes, length);
    }
    size = recordsStart - 1;
    writeVarLong(length);
    size += length;
    recordsStart = NO_KEY;
  }

  private void writeVarLong(long value) {
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount + MAX_FIELD_BYTES > buffer.length - size) {
      int capacity = Math.addExact(size + MAX_FIELD_BYTES, byteCount);
      buffer = Arrays.copyOf(buffer, Math.max(capacity, 2 * buffer.length));
    }
  }
}
