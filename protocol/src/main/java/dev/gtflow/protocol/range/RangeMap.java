package dev.gtflow.protocol.range;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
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
    return getEntry(partition).range();
  }

  public Entry getEntry(int partition) {
    return findEntry(partition)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "version " + version + " of the range map has no partition " + partition));
  }

  public Optional<Entry> findEntry(int partition) {
    if (partition >= 0
        && partition < entries.size()
        && entries.get(partition).partition() == partition) {
      return Optional.of(entries.get(partition));
    }
    return entries.stream().filter(entry -> entry.partition() == partition).findAny();
  }

  /** Returns the partitions that own any hash of {@code range}, in hash order. */
  public List<Integer> listOverlaps(HashRange range) {
    return listOverlaps(entries, range);
  }

  /** Returns the next version, in which {@code children} replace the adjacent {@code parents}. */
  public RangeMap replaceEntries(List<Entry> parents, List<Entry> children) {
    int index = Collections.indexOfSubList(entries, parents);
    if (index < 0) {
      throw new IllegalArgumentException(parents + " are not adjacent, or not in hash order");
    }
    List<Entry> result = new ArrayList<>(entries);
    result.subList(index, index + parents.size()).clear();
    result.addAll(index, children);
    return new RangeMap(version + 1, List.copyOf(result));
  }

  /** Numbers the ranges from {@code firstPartition}. Each names the parents that it overlaps. */
  static List<Entry> createChildren(
      List<Entry> parents, List<HashRange> childRanges, int firstPartition) {
    List<Entry> children = new ArrayList<>();
    for (HashRange range : childRanges) {
      children.add(
          new Entry(firstPartition + children.size(), range, listOverlaps(parents, range)));
    }
    return List.copyOf(children);
  }

  private static List<Integer> listOverlaps(List<Entry> candidates, HashRange range) {
    return candidates.stream()
        .filter(entry -> entry.range().overlaps(range))
        .map(Entry::partition)
        .toList();
  }
}
