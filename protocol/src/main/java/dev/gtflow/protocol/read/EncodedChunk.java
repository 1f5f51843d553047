package dev.gtflow.protocol.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.Compression;
import dev.gtflow.protocol.wire.RecordCursor;

/**
 * Consecutive records of one sink partition in the form in which their owner holds them.
 *
 * @param uncompressedBytes the original size if {@code data} is compressed, and otherwise 0
 */
public record EncodedChunk(
    long firstOffset,
    int recordCount,
    int uncompressedBytes,
    Bytes data,
    RecordAttributes attributes) {
  public static EncodedChunk of(SinkChunk chunk) {
    return new EncodedChunk(
        chunk.firstOffset(), chunk.recordCount(), 0, chunk.records(), chunk.attributes());
  }

  public long getEndOffset() {
    return firstOffset + recordCount;
  }

  /** Returns the size in memory and in a response. */
  public int getByteCount() {
    return data.length() + attributes.getByteCount();
  }

  public boolean isCompressed() {
    return uncompressedBytes > 0;
  }

  public SinkChunk decode() {
    return new SinkChunk(
        firstOffset,
        recordCount,
        isCompressed() ? Compression.decompress(data, uncompressedBytes) : data,
        attributes);
  }

  /** Returns the records from {@code startOffset} to {@code endOffset}, which must overlap them. */
  public EncodedChunk slice(long startOffset, long endOffset) {
    if (startOffset <= firstOffset && endOffset >= getEndOffset()) {
      return this;
    }
    SinkChunk rest = decode().sliceFrom(startOffset);
    int sliceCount = (int) Math.min(endOffset - rest.firstOffset(), rest.recordCount());
    return new EncodedChunk(
        rest.firstOffset(),
        sliceCount,
        0,
        RecordCursor.takeRecords(rest.records(), sliceCount),
        rest.attributes().slice(0, sliceCount, rest.recordCount()));
  }
}
