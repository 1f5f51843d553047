package dev.gtflow.client;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.EncodedChunk;
import java.util.NavigableMap;

/**
 * A chunk that a {@link JobReader} has returned. Any thread may use it.
 *
 * @param range that of the chunk's partition
 * @param endCursor the reader's position after the chunk
 * @param historyIdsByFirstOffset covers the chunk's records
 */
public record FetchedChunk(
    TaskId task,
    HashRange range,
    EncodedChunk chunk,
    SinkConversion conversion,
    Cursor endCursor,
    NavigableMap<Long, Integer> historyIdsByFirstOffset) {
  /** Decompresses the records, and gives them the sink's current schema. */
  public SinkBatch decodeBatch() {
    return conversion.createBatch(task, chunk.decode());
  }

  /** Returns a hash within {@code range} for the record at {@code index}, whatever its key. */
  public int spreadRecord(int index) {
    return KeySelection.spreadOffset(range, chunk.firstOffset() + index);
  }

  /** Returns a hash within {@code range} for each record, by what is stored with it. */
  public int[] computeStoredHashes() {
    return KeySelection.computeHashes(range, chunk);
  }

  /** Returns the reader's position after the first {@code recordCount} records, at least one. */
  public Cursor createCursorAfter(int recordCount) {
    long offset = chunk.firstOffset() + recordCount;
    return endCursor.withPosition(
        task, offset, requireNonNull(historyIdsByFirstOffset.floorEntry(offset - 1)).getValue());
  }
}
