package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.SegmentId;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The shards that a journal has stored, but that are corrupt, lost or failed to be read. They await
 * repair, and must never look absent.
 */
final class UnreadableShards {
  private final NavigableMap<SegmentId, IndexRanges> indexesBySegment = new TreeMap<>();

  List<SegmentId> listSegments() {
    return List.copyOf(indexesBySegment.keySet());
  }

  IndexRanges getIndexes(SegmentId segment) {
    IndexRanges indexes = indexesBySegment.get(segment);
    return indexes == null ? new IndexRanges() : indexes;
  }

  boolean containsShard(SegmentId segment, long index) {
    return !indexesBySegment.isEmpty() && getIndexes(segment).contains(index);
  }

  void addShard(SegmentId segment, long index) {
    indexesBySegment.computeIfAbsent(segment, id -> new IndexRanges()).addIndex(index);
  }

  void removeShards(SegmentId segment, long startIndex, long endIndex) {
    IndexRanges indexes = indexesBySegment.get(segment);
    if (indexes != null) {
      indexes.removeRange(startIndex, endIndex);
      if (indexes.isEmpty()) {
        indexesBySegment.remove(segment);
      }
    }
  }

  void trimLog(LogId log, long endIndex) {
    if (!indexesBySegment.isEmpty()) {
      listSegments().stream()
          .filter(segment -> segment.log().equals(log))
          .forEach(segment -> removeShards(segment, 0, endIndex));
    }
  }

  Map<SegmentId, long[]> toBounds() {
    Map<SegmentId, long[]> bounds = new LinkedHashMap<>();
    indexesBySegment.forEach((segment, indexes) -> bounds.put(segment, indexes.toBounds()));
    return bounds;
  }
}
