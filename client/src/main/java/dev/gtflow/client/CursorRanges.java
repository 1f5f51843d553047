package dev.gtflow.client;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeMap;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a {@link Cursor} needs beyond its offsets once a sink's partitions have split or merged.
 *
 * @param frontier the partitions that the reader has begun. It has finished every earlier one of
 *     their generation that overlaps one of them, so those need no offsets
 * @param numbers those of a reader of some partitions, which has finished only its own
 * @param numberedRanges what such numbers index, in hash order; empty for the equal ranges with
 *     which the generation began
 * @param hashRange the hashes of a reader that selects them directly
 * @param acceptsDisorder whether a reader of some partitions passes records that lack hashes in a
 *     later partition that has other readers' keys too
 */
public record CursorRanges(
    Map<TaskId, HashRange> frontier,
    List<Integer> numbers,
    List<RangeMap.Entry> numberedRanges,
    HashRange hashRange,
    boolean acceptsDisorder) {
  public static final CursorRanges NONE =
      new CursorRanges(Map.of(), List.of(), List.of(), HashRange.FULL, false);

  public CursorRanges {
    frontier = Collections.unmodifiableMap(new TreeMap<>(frontier));
  }

  public CursorRanges withFrontier(Map<TaskId, HashRange> newFrontier) {
    return new CursorRanges(newFrontier, numbers, numberedRanges, hashRange, acceptsDisorder);
  }
}
