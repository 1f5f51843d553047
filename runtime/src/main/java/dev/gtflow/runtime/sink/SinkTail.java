package dev.gtflow.runtime.sink;

import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.SinkChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The consecutive chunks at the end of a sink partition that are in memory. */
final class SinkTail {
  private final NavigableMap<Long, EncodedChunk> chunksByEndOffset = new TreeMap<>();
  private long byteCount;

  /** Returns the first offset in memory, or {@link Long#MAX_VALUE}. */
  long getFirstOffset() {
    return chunksByEndOffset.isEmpty()
        ? Long.MAX_VALUE
        : chunksByEndOffset.firstEntry().getValue().firstOffset();
  }

  /** Adds a chunk, which replaces those that it covers. */
  void addChunk(EncodedChunk chunk) {
    removeChunks(chunk.firstOffset(), chunk.getEndOffset());
    chunksByEndOffset.put(chunk.getEndOffset(), chunk);
    byteCount += chunk.getByteCount();
  }

  void removeChunks(long startOffset, long endOffset) {
    NavigableMap<Long, EncodedChunk> removed = selectChunks(startOffset, endOffset);
    byteCount -= sumBytes(removed);
    removed.clear();
  }

  /**
   * Removes chunks that end by {@code evictableOffset}, until at most {@code maxBytes} remain
   * before {@code endOffset}.
   */
  void evictChunks(long evictableOffset, long endOffset, long maxBytes) {
    long limitBytes = maxBytes + sumBytes(selectChunks(endOffset, Long.MAX_VALUE));
    while (byteCount > limitBytes && chunksByEndOffset.firstKey() <= evictableOffset) {
      byteCount -= chunksByEndOffset.pollFirstEntry().getValue().getByteCount();
    }
  }

  List<SinkChunk> listChunksAfter(long offset) {
    return selectChunks(offset, Long.MAX_VALUE).values().stream()
        .map(EncodedChunk::decode)
        .toList();
  }

  /** Returns records up to {@code endOffset}, which is the end of a chunk. */
  List<EncodedChunk> readChunks(long offset, long endOffset, int maxBytes, boolean isSizeStrict) {
    List<EncodedChunk> selected = new ArrayList<>();
    int selectedBytes = 0;
    for (EncodedChunk chunk : selectChunks(offset, endOffset).values()) {
      EncodedChunk rest = chunk.slice(offset, endOffset);
      selectedBytes += rest.getByteCount();
      if (selectedBytes > maxBytes && (isSizeStrict || !selected.isEmpty())) {
        break;
      }
      selected.add(rest);
    }
    if (selected.size() < 2
        || selected.stream()
            .anyMatch(
                chunk ->
                    chunk.isCompressed()
                        || !chunk.attributes().canJoin(selected.get(0).attributes()))) {
      return selected;
    }
    // A slow sink has a small chunk for each checkpoint; they become one batch.
    return List.of(
        EncodedChunk.of(
            SinkChunk.concatenate(selected.stream().map(EncodedChunk::decode).toList())));
  }

  private NavigableMap<Long, EncodedChunk> selectChunks(long startOffset, long endOffset) {
    return chunksByEndOffset.subMap(startOffset, false, endOffset, true);
  }

  private static long sumBytes(NavigableMap<Long, EncodedChunk> chunks) {
    long total = 0;
    for (EncodedChunk chunk : chunks.values()) {
      total += chunk.getByteCount();
    }
    return total;
  }
}
