package dev.gtflow.protocol.range;

import java.util.ArrayList;
import java.util.List;

/**
 * A {@link SealedRange} that had records in one sink, and was deleted. A cursor that has not passed
 * them has lost records.
 *
 * @param endOffset the number of those records
 */
public record DeletedRange(HashRange range, int partition, long endOffset) {
  /** Keeps only the latest one of each hash, so the list does not grow with the changes. */
  static List<DeletedRange> addRange(List<DeletedRange> ranges, DeletedRange added) {
    List<DeletedRange> all = new ArrayList<>(ranges);
    all.add(added);
    RangeTable<Integer> latest = new RangeTable<>(-1);
    all.forEach(each -> latest.updateValues(each.range, known -> Math.max(known, each.partition)));
    return all.stream()
        .filter(each -> latest.hasValue(each.range, partition -> partition == each.partition))
        .toList();
  }
}
