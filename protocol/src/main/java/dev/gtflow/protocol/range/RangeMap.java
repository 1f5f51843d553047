package dev.gtflow.protocol.range;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * Divides the routing hash among the tasks of one group. A task's range never changes: a split or a
 * merge replaces tasks by children with unused partition numbers. See journal/range-map.md.
 *
 * @param version 0 for the equal ranges with which a group starts; rises with each split or merge
 * @param entries in hash order, without gaps or overlaps
 */
public record RangeMap(long version, List<Entry> entries) {
  /**
   * The range of one task.
   *
   * @param parents the partitions of the same group that it has replaced
   */
  public record Entry(int partition, HashRange range, List<Integer> parents) {}

  public RangeMap {
    long end = 0;
    Set<Integer> partitions = new HashSet<>();
    for (Entry entry : entries) {
      if (entry.range().start() != end || !partitions.add(entry.partition())) {
        throw new IllegalArgumentException(
            "%s must start at hash %08x, and have a partition of its own".formatted(entry, end));
      }
      end = entry.range().end();
    }
    if (end != HashRange.HASH_COUNT) {
      throw new IllegalArgumentException("entries omit the hashes from %08x".formatted(end));
    }
  }

  public static RangeMap createEqual(int partitionCount) {
    return new RangeMap(
        0,
        IntStream.range(0, partitionCount)
            .mapToObj(
                partition ->
                    new Entry(
                        partition, HashRange.createEqual(partition, partitionCount), List.of()))
            .toList());
  }

  public HashRange getRange(int partition) {
    return entries.get(getIndex(partition)).range();
  }

  /** Returns the partitions that own any hash of {@code range}, in hash order. */
  public List<Integer> listOverlaps(HashRange range) {
    return entries.stream()
        .filter(entry -> entry.range().overlaps(range))
        .map(Entry::partition)
        .toList();
  }

  /** Replaces a task by two, of which the second starts at {@code splitHash}. */
  public RangeMap splitRange(int partition, long splitHash) {
    HashRange range = getRange(partition);
    return replaceEntries(
        getIndex(partition),
        1,
        List.of(new HashRange(range.start(), splitHash), new HashRange(splitHash, range.end())));
  }

  /** Replaces a task and the one after it in hash order by one. */
  public RangeMap mergeRanges(int firstPartition) {
    int index = getIndex(firstPartition);
    if (index == entries.size() - 1) {
      throw new IllegalArgumentException("partition " + firstPartition + " has the last range");
    }
    return replaceEntries(
        index,
        2,
        List.of(
            new HashRange(
                entries.get(index).range().start(), entries.get(index + 1).range().end())));
  }

  /** Children take the highest numbers, so the entries always hold the highest one ever used. */
  private RangeMap replaceEntries(int index, int count, List<HashRange> childRanges) {
    int partition = entries.stream().mapToInt(Entry::partition).max().orElseThrow();
    List<Entry> result = new ArrayList<>(entries);
    List<Entry> replaced = result.subList(index, index + count);
    List<Integer> parents = replaced.stream().map(Entry::partition).toList();
    replaced.clear();
    for (HashRange range : childRanges) {
      replaced.add(new Entry(++partition, range, parents));
    }
    return new RangeMap(version + 1, List.copyOf(result));
  }

  private int getIndex(int partition) {
    if (partition >= 0
        && partition < entries.size()
        && entries.get(partition).partition() == partition) {
      return partition;
    }
    return IntStream.range(0, entries.size())
        .filter(index -> entries.get(index).partition() == partition)
        .findAny()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "version " + version + " of the range map has no partition " + partition));
  }
}
