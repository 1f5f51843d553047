package dev.gtflow.protocol.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;

/** Consecutive length-prefixed records of one sink partition. */
public record SinkChunk(long firstOffset, int recordCount, Bytes records) {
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
        offset, recordCount - skippedCount, RecordCursor.skipRecords(records, skippedCount));
  }
}
