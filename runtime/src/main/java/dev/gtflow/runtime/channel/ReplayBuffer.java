package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The unacknowledged part of one link's stream, as immutable chunks of whole records. */
final class ReplayBuffer {
  /** Chunks keep their boundaries in checkpoints, so restoring one twice is harmless. */
  record Chunk(long sequence, Bytes records, OutputBatch batch) {
    long getEnd() {
      return sequence + records.length();
    }
  }

  private final NavigableMap<Long, Chunk> chunks = new TreeMap<>();
  private long start;
  private long end;

  long getStart() {
    return start;
  }

  long getEnd() {
    return end;
  }

  void append(Bytes records, OutputBatch batch) {
    insert(new Chunk(end, records, batch));
  }

  void insert(Chunk chunk) {
    if (chunks.putIfAbsent(chunk.sequence(), chunk) == null) {
      chunk.batch().retainedChunkCount++;
    }
    end = Math.max(end, chunk.getEnd());
  }

  void discardBelow(long sequence) {
    start = Math.max(start, sequence);
    end = Math.max(end, start);
    while (!chunks.isEmpty() && chunks.firstEntry().getValue().getEnd() <= start) {
      chunks.pollFirstEntry().getValue().batch().retainedChunkCount--;
    }
  }

  /** Returns the chunks that start at {@code sequence} or later. */
  Collection<Chunk> getChunksFrom(long sequence) {
    return chunks.tailMap(sequence, true).values();
  }

  List<Bytes> listRecords() {
    return chunks.keySet().stream().map(sequence -> sliceChunk(Math.max(sequence, start))).toList();
  }

  /** Counts the records before {@code limit}, which is the end of a chunk. */
  long countRecords(long limit) {
    return chunks.headMap(limit).keySet().stream()
        .mapToLong(sequence -> RecordCursor.countRecords(sliceChunk(Math.max(sequence, start))))
        .sum();
  }

  boolean isContiguous() {
    long position = start;
    for (Chunk chunk : chunks.values()) {
      if (chunk.sequence() > position) {
        return false;
      }
      position = chunk.getEnd();
    }
    return position == end;
  }

  /** Returns the size, with its length prefix, of the record at {@code sequence}. */
  int getRecordSize(long sequence) {
    Bytes records = sliceChunk(sequence);
    WireReader reader = new WireReader(records);
    reader.readBytes();
    return records.length() - reader.getRemaining();
  }

  /** Returns whole records from {@code sequence} that end by {@code limit}; possibly none. */
  Bytes readRecords(long sequence, long limit) {
    Bytes first = sliceChunk(sequence);
    if (sequence + first.length() > limit) {
      return truncateToWholeRecords(first, limit - sequence);
    }
    // A light link has one small chunk per checkpoint; its backlog is replayed in few frames.
    WireWriter joined = null;
    for (Chunk chunk : getChunksFrom(sequence + first.length())) {
      if (chunk.getEnd() > limit) {
        break;
      }
      if (joined == null) {
        joined = new WireWriter(first.length() + chunk.records().length());
        joined.writeRaw(first);
      }
      joined.writeRaw(chunk.records());
    }
    return joined == null ? first : joined.toBytes();
  }

  private Bytes sliceChunk(long sequence) {
    Chunk chunk = Objects.requireNonNull(chunks.floorEntry(sequence)).getValue();
    int offset = (int) (sequence - chunk.sequence());
    return chunk.records().slice(offset, chunk.records().length() - offset);
  }

  private static Bytes truncateToWholeRecords(Bytes records, long maxBytes) {
    WireReader reader = new WireReader(records);
    int length = 0;
    while (true) {
      reader.readBytes();
      int recordEnd = records.length() - reader.getRemaining();
      if (recordEnd > maxBytes) {
        return records.slice(0, length);
      }
      length = recordEnd;
    }
  }
}
