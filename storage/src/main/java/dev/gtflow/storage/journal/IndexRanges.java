package dev.gtflow.storage.journal;

import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/** A mutable set of entry indexes, stored as runs. Every end index is exclusive. */
public final class IndexRanges {
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  /** Parses the result of {@link #toBounds}. */
  public static IndexRanges fromBounds(long... bounds) {
    IndexRanges ranges = new IndexRanges();
    ranges.addBounds(bounds);
    return ranges;
  }

  /** Returns the start and the end of each run, alternating. */
  public long[] toBounds() {
    return endsByStart.entrySet().stream()
        .flatMapToLong(run -> LongStream.of(run.getKey(), run.getValue()))
        .toArray();
  }

  public boolean isEmpty() {
    return endsByStart.isEmpty();
  }

  public boolean contains(long index) {
    return findRunEnd(index) > index;
  }

  /** Returns the lowest index of this set, which must not be empty. */
  public long getFirstIndex() {
    return endsByStart.firstKey();
  }

  /** Returns the lowest index from {@code index} on that this set lacks. */
  public long findRunEnd(long index) {
    Map.Entry<Long, Long> run = endsByStart.floorEntry(index);
    return run == null ? index : Math.max(index, run.getValue());
  }

  public void addIndex(long index) {
    addRange(index, index + 1);
  }

  public void addRange(long startIndex, long endIndex) {
    if (startIndex < endIndex) {
      Map.Entry<Long, Long> previous = endsByStart.floorEntry(startIndex);
      long start =
          previous != null && previous.getValue() >= startIndex ? previous.getKey() : startIndex;
      long end = findRunEnd(endIndex);
      endsByStart.subMap(start, end).clear();
      endsByStart.put(start, end);
    }
  }

  public void removeRange(long startIndex, long endIndex) {
    if (startIndex < endIndex) {
      long suffixEnd = findRunEnd(endIndex);
      Map.Entry<Long, Long> previous = endsByStart.lowerEntry(startIndex);
      if (previous != null && previous.getValue() > startIndex) {
        endsByStart.put(previous.getKey(), startIndex);
      }
      endsByStart.subMap(startIndex, endIndex).clear();
      addRange(endIndex, suffixEnd);
    }
  }

  void addBounds(long[] bounds) {
    for (int i = 0; i < bounds.length; i += 2) {
      addRange(bounds[i], bounds[i + 1]);
    }
  }

  void removeAll(IndexRanges other) {
    other.endsByStart.forEach(this::removeRange);
  }

  LongStream streamFrom(long fromIndex) {
    return endsByStart.entrySet().stream()
        .flatMapToLong(run -> LongStream.range(Math.max(fromIndex, run.getKey()), run.getValue()));
  }
}
