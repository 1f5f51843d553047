package dev.gtflow.protocol.range;

import dev.gtflow.protocol.range.RangeChange.Phase;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/** Applies one {@link RangeStep} to a copy of a layout. */
final class LayoutEditor {
  private final RangeLayout original;
  private final List<RangeChange> changes;
  private final Map<Integer, SealedRange> sealedRanges;
  private final Map<String, List<DeletedRange>> deletedRanges;
  private RangeMap map;
  private boolean isSealed;
  private int nextPartition;

  LayoutEditor(RangeLayout original) {
    this.original = original;
    changes = new ArrayList<>(original.changes());
    sealedRanges = new TreeMap<>(original.sealedRanges());
    deletedRanges = new TreeMap<>(original.deletedRanges());
    map = original.map();
    isSealed = original.isSealed();
    nextPartition = original.nextPartition();
  }

  RangeLayout applyStep(RangeStep step, IntToLongFunction epochs) {
    if (step instanceof RangeStep.Begin begin) {
      beginChange(begin);
    } else if (step instanceof RangeStep.Abort abort) {
      removeChange(abort.parent(), Phase.PREPARING);
    } else if (step instanceof RangeStep.Start start) {
      RangeChange change = removeChange(start.parent(), Phase.SWITCHED);
      changes.add(new RangeChange(Phase.STARTED, change.parents(), change.children()));
    } else if (step instanceof RangeStep.Switch routeSwitch) {
      RangeChange change = removeChange(routeSwitch.parent(), Phase.PREPARING);
      map = map.replaceEntries(change.parents(), change.children());
      changes.add(new RangeChange(Phase.SWITCHED, change.parents(), change.children()));
    } else if (step instanceof RangeStep.FinishParent finish) {
      finishParent(finish.parent(), epochs);
    } else if (step instanceof RangeStep.DeleteSealed deletion) {
      deleteSealedRange(deletion);
    } else {
      requireCondition(!isSealed && changes.isEmpty(), "the group is sealed or has a change");
      map.entries().forEach(entry -> sealRange(entry.partition(), epochs));
      isSealed = true;
    }
    return new RangeLayout(
        original.revision() + 1,
        original.initialPartitionCount(),
        map,
        isSealed,
        nextPartition,
        List.copyOf(changes),
        Collections.unmodifiableMap(sealedRanges),
        Collections.unmodifiableMap(deletedRanges));
  }

  private void beginChange(RangeStep.Begin begin) {
    requireCondition(!isSealed, "the group is sealed");
    requireCondition(
        !begin.parents().isEmpty() && !begin.childRanges().isEmpty(),
        "parents and childRanges must not be empty");
    for (int parent : begin.parents()) {
      requireCondition(
          original.findChangeAsParent(parent).isEmpty(),
          "another change replaces partition " + parent);
      requireCondition(
          original.findChangeAsChild(parent).stream()
              .allMatch(change -> change.phase() == Phase.STARTED),
          "partition " + parent + " has not started");
    }
    List<RangeMap.Entry> parents = begin.parents().stream().map(map::getEntry).toList();
    List<RangeMap.Entry> children =
        RangeMap.createChildren(parents, begin.childRanges(), nextPartition);
    // The result's constructor refuses children whose hashes differ from those of the parents.
    map.replaceEntries(parents, children);
    nextPartition += children.size();
    changes.add(new RangeChange(Phase.PREPARING, parents, children));
  }

  private void finishParent(int partition, IntToLongFunction epochs) {
    RangeChange change = removeChange(partition, Phase.STARTED);
    List<RangeMap.Entry> remaining =
        change.parents().stream().filter(parent -> parent.partition() != partition).toList();
    if (!remaining.isEmpty()) {
      changes.add(new RangeChange(Phase.STARTED, remaining, change.children()));
    }
    sealRange(partition, epochs);
  }

  private void sealRange(int partition, IntToLongFunction epochs) {
    sealedRanges.put(
        partition, new SealedRange(original.getRange(partition), epochs.applyAsLong(partition)));
  }

  private void deleteSealedRange(RangeStep.DeleteSealed deletion) {
    int partition = deletion.partition();
    requireCondition(
        sealedRanges.remove(partition) != null, "partition " + partition + " is not sealed");
    deletion
        .endOffsets()
        .forEach(
            (sinkName, endOffset) -> {
              if (endOffset > 0) {
                deletedRanges.put(
                    sinkName,
                    DeletedRange.addRange(
                        deletedRanges.getOrDefault(sinkName, List.of()),
                        new DeletedRange(original.getRange(partition), partition, endOffset)));
              }
            });
  }

  private RangeChange removeChange(int parent, Phase expectedPhase) {
    RangeChange change =
        original
            .findChangeAsParent(parent)
            .filter(found -> found.phase() == expectedPhase)
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        "no change in phase " + expectedPhase + " replaces partition " + parent));
    changes.remove(change);
    return change;
  }

  private static void requireCondition(boolean isSatisfied, String failure) {
    if (!isSatisfied) {
      throw new IllegalArgumentException(failure);
    }
  }
}
