package dev.gtflow.protocol.range;

import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;
import java.util.stream.Stream;

/**
 * The hash ranges of one task group: present, future and past. Partition numbers are never reused,
 * and of two overlapping ranges, the one with the higher number is the later.
 *
 * @param revision rises with each {@link RangeStep}
 * @param initialPartitionCount the number of equal ranges with which the group was created
 * @param map the tasks to which records are routed
 * @param isSealed whether an upgrade has replaced the group, and its tasks have finished
 * @param nextPartition the lowest number that was never used
 * @param sealedRanges by partition
 * @param deletedRanges by sink name
 */
public record RangeLayout(
    long revision,
    int initialPartitionCount,
    RangeMap map,
    boolean isSealed,
    int nextPartition,
    List<RangeChange> changes,
    Map<Integer, SealedRange> sealedRanges,
    Map<String, List<DeletedRange>> deletedRanges) {

  public static RangeLayout createEqual(int partitionCount) {
    return new RangeLayout(
        0,
        partitionCount,
        RangeMap.createEqual(partitionCount),
        false,
        partitionCount,
        List.of(),
        Map.of(),
        Map.of());
  }

  /**
   * Returns the layout of a new group that starts with the ranges of {@code model}, as if they had
   * replaced {@code partitionCount} equal ones that never had a record.
   */
  public static RangeLayout createLike(RangeMap model, int partitionCount) {
    List<RangeMap.Entry> entries =
        RangeMap.createChildren(
            List.of(),
            model.entries().stream().map(RangeMap.Entry::range).toList(),
            partitionCount);
    return new RangeLayout(
        1,
        partitionCount,
        new RangeMap(1, entries),
        false,
        partitionCount + entries.size(),
        List.of(),
        Map.of(),
        Map.of());
  }

  /** Returns only the range map, with a revision that rises only when that changes. */
  public RangeLayout retainMap() {
    return new RangeLayout(
        map.version() + (isSealed ? 1 : 0),
        initialPartitionCount,
        map,
        isSealed,
        0,
        List.of(),
        Map.of(),
        Map.of());
  }

  /** Returns the ranges that have tasks: those of the map, then the others of each change. */
  public List<RangeMap.Entry> listTaskEntries() {
    return Stream.concat(
            isSealed ? Stream.empty() : map.entries().stream(),
            changes.stream().flatMap(change -> change.listUnroutedEntries().stream()))
        .toList();
  }

  /** Returns, by partition, the ranges that may have sink records: routed, replaced and sealed. */
  public NavigableMap<Integer, HashRange> collectReadableRanges() {
    NavigableMap<Integer, HashRange> ranges = new TreeMap<>();
    Stream.concat(
            isSealed ? Stream.empty() : map.entries().stream(),
            changes.stream().flatMap(change -> change.parents().stream()))
        .forEach(entry -> ranges.put(entry.partition(), entry.range()));
    sealedRanges.forEach((partition, each) -> ranges.put(partition, each.range()));
    return ranges;
  }

  /** Returns the range of a partition that has a task or sealed logs. */
  public HashRange getRange(int partition) {
    return Optional.ofNullable(sealedRanges.get(partition))
        .map(SealedRange::range)
        .or(() -> findTaskEntry(partition).map(RangeMap.Entry::range))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "revision " + revision + " of the layout has no partition " + partition));
  }

  public Optional<RangeMap.Entry> findTaskEntry(int partition) {
    return map.findEntry(partition)
        .filter(entry -> !isSealed)
        .or(
            () ->
                changes.stream()
                    .flatMap(change -> change.listUnroutedEntries().stream())
                    .filter(entry -> entry.partition() == partition)
                    .findAny());
  }

  /** Returns whether the partition once existed, and now has neither a task nor logs. */
  public boolean isDeleted(int partition) {
    return partition < nextPartition
        && !sealedRanges.containsKey(partition)
        && findTaskEntry(partition).isEmpty();
  }

  /** Returns whether the partition once had a task, and now has none. */
  public boolean hasEnded(int partition) {
    return partition < nextPartition && findTaskEntry(partition).isEmpty();
  }

  /** Returns whether the partition is a parent that takes no more input, but still has a task. */
  public boolean isClosed(int partition) {
    return findChangeAsParent(partition)
        .filter(change -> change.phase() != RangeChange.Phase.PREPARING)
        .isPresent();
  }

  public Optional<RangeChange> findChangeAsParent(int partition) {
    return changes.stream().filter(change -> change.hasParent(partition)).findAny();
  }

  /** Returns the change that created the partition, unless all of its parents have finished. */
  public Optional<RangeChange> findChangeAsChild(int partition) {
    return changes.stream().filter(change -> change.hasChild(partition)).findAny();
  }

  /**
   * Returns the layout after {@code step}.
   *
   * @param epochs gives the present epoch of a partition's task
   * @throws IllegalArgumentException if the precondition of the step does not hold
   */
  public RangeLayout applyStep(RangeStep step, IntToLongFunction epochs) {
    return new LayoutEditor(this).applyStep(step, epochs);
  }
}
