package dev.gtflow.protocol.range;

import java.util.List;

/**
 * An unfinished split or merge: adjacent tasks are replaced by others with the same hashes. See
 * journal/range-changes.md.
 *
 * @param parents in hash order. A parent is removed when it finishes, and the change with the last
 * @param children in hash order
 */
public record RangeChange(
    Phase phase, List<RangeMap.Entry> parents, List<RangeMap.Entry> children) {
  /** How far the change has got. */
  public enum Phase {
    /** The children have owners, but the parents still process. Only this phase can be aborted. */
    PREPARING,
    /** The range map has the children, which wait for the parents' final checkpoints. */
    SWITCHED,
    /** Each child has a durable snapshot. The parents wait until their output is acknowledged. */
    STARTED
  }

  public boolean hasParent(int partition) {
    return parents.stream().anyMatch(parent -> parent.partition() == partition);
  }

  public boolean hasChild(int partition) {
    return children.stream().anyMatch(child -> child.partition() == partition);
  }

  /** Returns the tasks of this change that have owners, but are not in the range map. */
  List<RangeMap.Entry> listUnroutedEntries() {
    return phase == Phase.PREPARING ? children : parents;
  }
}
