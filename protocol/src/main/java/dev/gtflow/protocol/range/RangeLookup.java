package dev.gtflow.protocol.range;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Finds the owner of a routing hash in a {@link RangeMap}, for each record. Immutable. */
public final class RangeLookup {
  private final int rangeCount;

  /** Equal ranges in partition order need one multiplication, and no table. */
  private final boolean isEqual;

  private final long[] ends;
  private final int[] partitions;

  public RangeLookup(RangeMap map) {
    rangeCount = map.entries().size();
    ends = map.entries().stream().mapToLong(entry -> entry.range().end()).toArray();
    partitions = map.entries().stream().mapToInt(RangeMap.Entry::partition).toArray();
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
