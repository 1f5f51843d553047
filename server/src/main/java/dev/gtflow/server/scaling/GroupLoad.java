package dev.gtflow.server.scaling;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import java.util.List;

/**
 * One measurement of all ranges of a task group.
 *
 * @param ranges in hash order
 * @param initialPartitionCount the equal ranges with which the group became automatic
 * @param minRangeCount below which the group cannot be merged
 * @param sealedRangeCount the replaced ranges whose logs still exist
 */
public record GroupLoad(
    long timeMillis,
    List<RangeLoad> ranges,
    int initialPartitionCount,
    int minRangeCount,
    int sealedRangeCount,
    ClusterLoad cluster) {
  /** Returns whether {@code entry} starts where one of the initial ranges did. */
  boolean startsAtInitialBoundary(RangeMap.Entry entry) {
    long start = entry.range().start();
    int partition = (int) (start * initialPartitionCount / HashRange.HASH_COUNT);
    return HashRange.createEqual(partition, initialPartitionCount).start() == start;
  }
}
