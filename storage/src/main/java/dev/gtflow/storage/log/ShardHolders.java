package dev.gtflow.storage.log;

import dev.gtflow.storage.journal.IndexRange;
import dev.gtflow.storage.journal.IndexRanges;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.LongStream;

/** The entries for which each member of a segment is known to hold its shard. */
final class ShardHolders {
  private final Map<Integer, IndexRanges> indexesByMember = new TreeMap<>();

  void putIndexes(int memberIndex, IndexRanges indexes) {
    indexesByMember.put(memberIndex, indexes);
  }

  IndexRanges getIndexes(int memberIndex) {
    return indexesByMember.computeIfAbsent(memberIndex, unused -> new IndexRanges());
  }

  /**
   * Splits {@code range} into ascending runs, in each of which all entries have the same holders.
   */
  List<IndexRange> splitRange(IndexRange range) {
    NavigableSet<Long> bounds = new TreeSet<>(List.of(range.start(), range.end()));
    indexesByMember
        .values()
        .forEach(
            indexes ->
                LongStream.of(indexes.toBounds()).filter(range::contains).forEach(bounds::add));
    return bounds.headSet(range.end()).stream()
        .map(start -> new IndexRange(start, Objects.requireNonNull(bounds.higher(start))))
        .toList();
  }

  int countHolders(long index) {
    return (int)
        indexesByMember.values().stream().filter(indexes -> indexes.contains(index)).count();
  }
}
