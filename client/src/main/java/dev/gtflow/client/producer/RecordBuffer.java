package dev.gtflow.client.producer;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.LineEncoder;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.Arrays;

/** Length-prefixed records in source order, each with its routing hash and number. Reusable. */
public final class RecordBuffer {
  private static final int MAX_PREFIX_BYTES = 3;

  private static final int TYPICAL_RECORD_BYTES = 64;

  private byte[] array = new byte[256];
  private int[] ends = new int[16];
  private int[] routingHashes = new int[16];

  /** Empty while the records are numbered consecutively from {@link #firstSequence}. */
  private long[] sequences = {};

  private long firstSequence;
  private int recordCount;
  private int byteCount;

  /**
   * Returns a buffer of length-prefixed records that carry their keys, if they have any. It may
   * share their array, so nothing must be added to it.
   */
  public static RecordBuffer indexRecords(SourceKeyRule rule, Bytes records) {
    RecordBuffer buffer = new RecordBuffer();
    if (rule.isParsedByProducers()) {
      buffer.addRecords(rule, records);
      return buffer;
    }
    Bytes aligned = records.offset() == 0 ? records : Bytes.wrap(records.toArray());
    KeyExtractor extractor = rule.createKeyExtractor();
    buffer.array = aligned.array();
    buffer.ends = new int[aligned.length() / TYPICAL_RECORD_BYTES + 1];
    buffer.routingHashes = new int[buffer.ends.length];
    for (RecordCursor cursor = new RecordCursor(aligned); cursor.advance(); ) {
      buffer.ensureCapacity(0);
      buffer.byteCount = cursor.getOffset() + cursor.getLength();
      buffer.ends[buffer.recordCount] = buffer.byteCount;
      buffer.routingHashes[buffer.recordCount++] =
          extractor.computeRoutingHash(buffer.array, cursor.getOffset(), cursor.getLength());
    }
    return buffer;
  }

  /** Copies one record that carries its key, if it has one. */
  public void addRecord(KeyExtractor extractor, byte[] record, int offset, int length) {
    addRecord(extractor.computeRoutingHash(record, offset, length), record, offset, length);
  }

  /** Copies length-prefixed records that carry their keys, if they have any. */
  public void addRecords(SourceKeyRule rule, Bytes records) {
    KeyExtractor extractor = rule.createKeyExtractor();
    boolean needsEscapes = rule.isParsedByProducers();
    ensureCapacity(records.length() + MAX_PREFIX_BYTES);
    for (RecordCursor cursor = new RecordCursor(records); cursor.advance(); ) {
      Text line = Text.wrap(cursor.getArray(), cursor.getOffset(), cursor.getLength());
      Text record = needsEscapes ? LineEncoder.escapeLine(line) : line;
      addRecord(extractor, record.getArray(), record.getOffset(), record.getLength());
    }
  }

  /** Copies one record. */
  public void addRecord(int routingHash, byte[] record, int offset, int length) {
    if (length > RecordCursor.MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "a record has " + length + " bytes; the limit is " + RecordCursor.MAX_RECORD_BYTES);
    }
    ensureCapacity(length + MAX_PREFIX_BYTES);
    int position = byteCount;
    int prefix = length;
    for (; prefix >= 0x80; prefix >>>= 7) {
      array[position++] = (byte) (prefix | 0x80);
    }
    array[position++] = (byte) prefix;
    System.arraycopy(record, offset, array, position, length);
    byteCount = position + length;
    ends[recordCount] = byteCount;
    routingHashes[recordCount++] = routingHash;
  }

  public int getRecordCount() {
    return recordCount;
  }

  public int getByteCount() {
    return byteCount;
  }

  /** Returns a view of the records, which is valid until {@link #clear}. */
  public Bytes toBytes() {
    return new Bytes(array, 0, byteCount);
  }

  public void clear() {
    recordCount = 0;
    byteCount = 0;
  }

  /** Returns a view of one record with its length prefix. */
  public Bytes getRecord(int index) {
    return new Bytes(array, getStart(index), getEnd(index) - getStart(index));
  }

  public long getSequence(int index) {
    return sequences.length == 0 ? firstSequence + index : sequences[index];
  }

  /** Numbers the records consecutively, unless they have numbers of their own. */
  public void setFirstSequence(long sequence) {
    firstSequence = sequence;
  }

  /** Numbers the last record. If one record of a buffer has its own number, all must. */
  public void setLastSequence(long sequence) {
    if (sequences.length < recordCount) {
      sequences = Arrays.copyOf(sequences, ends.length);
    }
    sequences[recordCount - 1] = sequence;
  }

  /** Copies a record of another buffer, with its number. */
  void copyRecord(RecordBuffer source, int index) {
    int length = source.getEnd(index) - source.getStart(index);
    ensureCapacity(length);
    System.arraycopy(source.array, source.getStart(index), array, byteCount, length);
    byteCount += length;
    ends[recordCount] = byteCount;
    routingHashes[recordCount++] = source.routingHashes[index];
    setLastSequence(source.getSequence(index));
  }

  /** Spreads unkeyed records by their number, so that a restarted producer routes them alike. */
  public void assignRoutingHashes(int seed) {
    for (int index = 0; index < recordCount; index++) {
      routingHashes[index] = computeUnkeyedHash(getSequence(index), seed);
    }
  }

  public static int computeUnkeyedHash(long sequence, int seed) {
    // Runs of 16 keep a slow producer's batches together; the golden ratio spreads runs evenly.
    return ((int) (sequence >>> 4) + seed) * 0x9E3779B9;
  }

  byte[] getArray() {
    return array;
  }

  /** Returns the array index of a record's length prefix. */
  int getStart(int index) {
    return index == 0 ? 0 : ends[index - 1];
  }

  int getEnd(int index) {
    return ends[index];
  }

  public int getRoutingHash(int index) {
    return routingHashes[index];
  }

  RecordHashes copyHashes() {
    return new RecordHashes(
        firstSequence,
        sequences.length == 0 ? sequences : Arrays.copyOf(sequences, recordCount),
        Arrays.copyOf(routingHashes, recordCount));
  }

  private void ensureCapacity(int addedBytes) {
    if (addedBytes > array.length - byteCount) {
      array = Arrays.copyOf(array, Math.max(byteCount + addedBytes, array.length / 2 * 3));
    }
    if (recordCount == ends.length) {
      ends = Arrays.copyOf(ends, 2 * recordCount);
      routingHashes = Arrays.copyOf(routingHashes, 2 * recordCount);
    }
  }
}
