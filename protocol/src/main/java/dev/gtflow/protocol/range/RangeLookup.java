package dev.gtflow.protocol.range;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the owner of a routing hash in a {@link RangeMap}, for each record. Immutable. */
public final class RangeLookup {
  private final int rangeCount;

  /** Equal ranges in partition order need one multiplication, and no table. */
  private final boolean isEqual;

  private final long[] ends;
  private final int[] partitions;

  public RangeLookup(RangeMap map) {
    this(
        map.entries().stream().mapToLong(entry -> entry.range().end()).toArray(),
        map.entries().stream().mapToInt(RangeMap.Entry::partition).toArray());
  }

  /** Numbers {@code ranges}, which divide all hashes in order, from 0. */
  public RangeLookup(List<HashRange> ranges) {
    this(
        ranges.stream().mapToLong(HashRange::end).toArray(),
        IntStream.range(0, ranges.size()).toArray());
  }

  private RangeLookup(long[] ends, int[] partitions) {
    this.ends = ends;
    this.partitions = partitions;
    rangeCount = ends.length;
    isEqual =
        IntStream.range(0, rangeCount)
            .allMatch(
                index ->
                    partitions[index] == index
                        && ends[index] == HashRange.createEqual(index, rangeCount).end());
  }

  public int getRangeCount() {
    return rangeCount;
  }

  /** Returns the index of the hash's range in {@link RangeMap#entries}. */
  public int selectIndex(int routingHash) {
    long hash = Integer.toUnsignedLong(routingHash);
    if (isEqual) {
      return (int) ((hash * rangeCount) >>> Integer.SIZE);
    }
    int index = Arrays.binarySearch(ends, hash);
    return index >= 0 ? index + 1 : -index - 1;
  }

  public int selectPartition(int routingHash) {
    int index = selectIndex(routingHash);
    return isEqual ? index : partitions[index];
  }
}
