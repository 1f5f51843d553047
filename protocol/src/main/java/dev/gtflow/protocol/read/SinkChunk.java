package dev.gtflow.protocol.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.List;

/** Consecutive length-prefixed records of one sink partition. */
public record SinkChunk(
    long firstOffset,
    int recordCount,
    Bytes records,
    @Since(FormatLevel.V4) RecordAttributes attributes) {

  public SinkChunk(long firstOffset, int recordCount, Bytes records) {
    this(firstOffset, recordCount, records, RecordAttributes.NONE);
  }

  /** Joins one or more consecutive chunks, whose attributes {@link RecordAttributes#canJoin}. */
  public static SinkChunk concatenate(List<SinkChunk> chunks) {
    SinkChunk first = chunks.get(0);
    if (chunks.size() == 1) {
      return first;
    }
    WireWriter writer =
        new WireWriter(chunks.stream().mapToInt(chunk -> chunk.records.length()).sum());
    chunks.forEach(chunk -> writer.writeRaw(chunk.records));
    return new SinkChunk(
        first.firstOffset,
        chunks.stream().mapToInt(SinkChunk::recordCount).sum(),
        writer.toBytes(),
        RecordAttributes.concatenate(chunks.stream().map(SinkChunk::attributes).toList()));
  }

  public long getEndOffset() {
    return firstOffset + recordCount;
  }

  /** Returns the records from {@code offset} on; all of them if the chunk starts later. */
  public SinkChunk sliceFrom(long offset) {
    if (offset <= firstOffset) {
      return this;
    }
    int skippedCount = Math.toIntExact(offset - firstOffset);
    return new SinkChunk(
        offset,
        recordCount - skippedCount,
        RecordCursor.skipRecords(records, skippedCount),
        attributes.slice(skippedCount, recordCount, recordCount));
  }

  public SinkChunk withAttributes(RecordAttributes newAttributes) {
    return new SinkChunk(firstOffset, recordCount, records, newAttributes);
  }
}
