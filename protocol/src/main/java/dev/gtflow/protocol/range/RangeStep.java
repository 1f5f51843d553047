package dev.gtflow.protocol.range;

import dev.gtflow.protocol.wire.Tag;
import java.util.List;
import java.util.Map;

/**
 * One atomic change of a {@link RangeLayout}. Each states its own precondition instead of a version
 * of the whole layout, so that changes of different ranges do not conflict.
 */
public sealed interface RangeStep {
  /** The most parents or children that the runtime gives a step. Each child reads every parent. */
  int MAX_FAN_OUT = 8;

  /**
   * Creates the children of a split or merge.
   *
   * @param parents adjacent partitions of the range map, in hash order, that have started
   * @param childRanges in hash order, with exactly the parents' hashes
   */
  @Tag(0)
  record Begin(List<Integer> parents, List<HashRange> childRanges) implements RangeStep {
    /** Replaces a task by two, of which the second starts at {@code splitHash}. */
    public static Begin createSplit(RangeMap.Entry parent, long splitHash) {
      return new Begin(
          List.of(parent.partition()),
          List.of(
              new HashRange(parent.range().start(), splitHash),
              new HashRange(splitHash, parent.range().end())));
    }

    /** Replaces two adjacent tasks by one. */
    public static Begin createMerge(RangeMap.Entry first, RangeMap.Entry second) {
      return new Begin(
          List.of(first.partition(), second.partition()),
          List.of(new HashRange(first.range().start(), second.range().end())));
    }
  }

  /** Deletes the children of the preparing change that replaces {@code parent}. */
  @Tag(1)
  record Abort(int parent) implements RangeStep {}

  /** Routes to the children of the preparing change that replaces {@code parent}, irrevocably. */
  @Tag(2)
  record Switch(int parent) implements RangeStep {}

  /**
   * Records that all children of the switched change that replaces {@code parent} have snapshots.
   */
  @Tag(3)
  record Start(int parent) implements RangeStep {}

  /**
   * Ends a replaced task, and seals its logs. Its children must have started, its senders must have
   * rerouted, and its output and that of its ancestors must be acknowledged.
   */
  @Tag(4)
  record FinishParent(int parent) implements RangeStep {}

  /** Ends all tasks of a group that an upgrade has replaced, and seals their logs. */
  @Tag(5)
  record SealGroup() implements RangeStep {}

  /**
   * Deletes the logs of a sealed range, which hold no readable record and no shared run.
   *
   * @param endOffsets by sink name, the number of records that the range has had
   */
  @Tag(6)
  record DeleteSealed(int partition, Map<String, Long> endOffsets) implements RangeStep {}
}
