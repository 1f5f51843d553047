package dev.gtflow.runtime.sink;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * The entries of an output log that are valid blocks. Blocks are written before the checkpoint that
 * covers them, so a failover can leave abandoned entries between two ranges.
 */
record BlockRanges(List<Range> ranges) {
  static final BlockRanges EMPTY = new BlockRanges(List.of());

  /** Log indexes from {@code start}, inclusive, to {@code end}. */
  record Range(long start, long end) {}

  BlockRanges addEntry(long logIndex) {
    List<Range> extended = new ArrayList<>(ranges);
    boolean isContiguous = !ranges.isEmpty() && ranges.get(ranges.size() - 1).end() == logIndex;
    long start = isContiguous ? extended.remove(ranges.size() - 1).start() : logIndex;
    extended.add(new Range(start, logIndex + 1));
    return new BlockRanges(extended);
  }

  BlockRanges removeRangesBefore(long logIndex) {
    return new BlockRanges(ranges.stream().filter(range -> range.end() > logIndex).toList());
  }

  BlockRanges takeLastRanges(int maxCount) {
    return new BlockRanges(ranges.subList(Math.max(0, ranges.size() - maxCount), ranges.size()));
  }

  /** Returns these ranges with {@code suffix} in place of those from its start on. */
  BlockRanges replaceSuffix(BlockRanges suffix) {
    long start = suffix.ranges.isEmpty() ? 0 : suffix.ranges.get(0).start();
    return new BlockRanges(
        Stream.concat(
                ranges.stream().filter(range -> range.start() < start), suffix.ranges.stream())
            .toList());
  }

  long getBlockCount() {
    return countBlocksBefore(Long.MAX_VALUE);
  }

  long countBlocksBefore(long logIndex) {
    return ranges.stream()
        .mapToLong(range -> Math.max(0, Math.min(range.end(), logIndex) - range.start()))
        .sum();
  }

  /** Counts the blocks from {@code logIndex} to the end of its range. */
  long countConsecutiveBlocks(long logIndex) {
    return removeRangesBefore(logIndex).ranges.get(0).end() - logIndex;
  }

  long getLogIndex(long blockIndex) {
    long remaining = blockIndex;
    for (Range range : ranges) {
      if (remaining < range.end() - range.start()) {
        return range.start() + remaining;
      }
      remaining -= range.end() - range.start();
    }
    throw new IllegalArgumentException("blockIndex " + blockIndex + " is outside " + ranges);
  }
}
