package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Compression;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.List;

/**
 * Consecutive records of one producer for one partition, with the positions around them.
 *
 * @param uncompressedBytes the original size if {@code records} is compressed, and otherwise 0
 */
public record StreamBatch(
    StreamPosition start, StreamPosition end, Bytes records, int uncompressedBytes) {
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

  public StreamBatch(StreamPosition start, StreamPosition end, Bytes records) {
    this(start, end, records, 0);
  }

  /** Joins consecutive uncompressed batches. */
  public static StreamBatch concatenate(List<StreamBatch> batches) {
    return new StreamBatch(
        batches.get(0).start,
        batches.get(batches.size() - 1).end,
        Bytes.concatenate(batches.stream().map(StreamBatch::records).toList()));
  }

  /** Returns the compressed form of an uncompressed batch, if that is smaller. */
  public StreamBatch compress() {
    Bytes compressed =
        records.length() < MIN_COMPRESSIBLE_BYTES ? records : Compression.compress(records);
    return compressed.length() < records.length()
        ? new StreamBatch(start, end, compressed, records.length())
        : this;
  }

  /**
   * Returns the uncompressed records.
   *
   * @throws MalformedDataException if they do not match the positions, or one is too long
   */
  public Bytes decodeRecords() {
    Bytes decoded =
        uncompressedBytes == 0 ? records : Compression.decompress(records, uncompressedBytes);
    RecordCursor.prefetchBytes(decoded.array(), decoded.offset(), decoded.length());
    RecordCursor cursor = new RecordCursor(decoded);
    int recordCount = 0;
    for (; cursor.advance(); recordCount++) {
      if (cursor.getLength() > RecordCursor.MAX_RECORD_BYTES) {
        throw new MalformedDataException("a record has " + cursor.getLength() + " bytes");
      }
    }
    if (start.recordCount() + recordCount != end.recordCount()) {
      throw new MalformedDataException(
          recordCount + " records do not lead from " + start + " to " + end);
    }
    return decoded;
  }
}
