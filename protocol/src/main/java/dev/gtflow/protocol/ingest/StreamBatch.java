package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Compression;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;

/**
 * All records of one producer that are numbered from {@code start} up to {@code end} and belong to
 * the receiving task's hash range, except those that the task has {@linkplain InheritedPositions
 * inherited}. An idle range needs no batch, since its next one starts where its last one ended.
 *
 * @param sequenceGaps a varint for each record: how many numbers before it belong to other ranges.
 *     A checkpoint may fall between any two records
 * @param uncompressedBytes the original size if {@code records} is compressed, and otherwise 0
 */
public record StreamBatch(
    ProducerPosition start,
    ProducerPosition end,
    Bytes sequenceGaps,
    Bytes records,
    int uncompressedBytes) {
  private static final int MIN_COMPRESSIBLE_BYTES = 512;
  private static final int MAX_UNCOMPRESSED_BYTES = 2 * RecordCursor.MAX_RECORD_BYTES;

  public StreamBatch {
    if (uncompressedBytes < 0 || uncompressedBytes > MAX_UNCOMPRESSED_BYTES) {
      throw new IllegalArgumentException(
          "uncompressedBytes "
              + uncompressedBytes
              + " must be from 0 to "
              + MAX_UNCOMPRESSED_BYTES);
    }
  }

  public StreamBatch(
      ProducerPosition start, ProducerPosition end, Bytes sequenceGaps, Bytes records) {
    this(start, end, sequenceGaps, records, 0);
  }

  /** Joins consecutive uncompressed batches. */
  public static StreamBatch concatenate(List<StreamBatch> batches) {
    WireWriter gaps = new WireWriter();
    long nextSequence = batches.get(0).start.sequence();
    for (StreamBatch batch : batches) {
      for (SequenceCursor cursor = new SequenceCursor(batch); cursor.hasNext(); ) {
        long sequence = cursor.readSequence();
        gaps.writeVarLong(sequence - nextSequence);
        nextSequence = sequence + 1;
      }
    }
    return new StreamBatch(
        batches.get(0).start,
        batches.get(batches.size() - 1).end,
        gaps.toBytes(),
        Bytes.concatenate(batches.stream().map(StreamBatch::records).toList()));
  }

  public int countRecordsBelow(long sequence) {
    int count = 0;
    if (sequence > start.sequence()) {
      for (SequenceCursor cursor = new SequenceCursor(this);
          cursor.hasNext() && cursor.readSequence() < sequence; ) {
        count++;
      }
    }
    return count;
  }

  /** Returns the compressed form of an uncompressed batch, if that is smaller. */
  public StreamBatch compress() {
    Bytes compressed =
        records.length() < MIN_COMPRESSIBLE_BYTES ? records : Compression.compress(records);
    return compressed.length() < records.length()
        ? new StreamBatch(start, end, sequenceGaps, compressed, records.length())
        : this;
  }

  /**
   * Returns the uncompressed records.
   *
   * @throws MalformedDataException if one is too long, or has no number within the interval
   */
  public Bytes decodeRecords() {
    Bytes decoded =
        uncompressedBytes == 0 ? records : Compression.decompress(records, uncompressedBytes);
    RecordCursor cursor = new RecordCursor(decoded);
    SequenceCursor sequences = new SequenceCursor(this);
    long lastSequence = -1;
    // Each length depends on the previous one, so the numbers decode in the shadow of those loads.
    while (cursor.prefetchAndAdvance()) {
      if (cursor.getLength() > RecordCursor.MAX_RECORD_BYTES) {
        throw new MalformedDataException("a record has " + cursor.getLength() + " bytes");
      }
      lastSequence = sequences.readSequence();
    }
    if (sequences.hasNext() || lastSequence >= end.sequence()) {
      throw new MalformedDataException(
          "the records' numbers do not lead from " + start + " to " + end);
    }
    return decoded;
  }
}
