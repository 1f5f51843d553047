package dev.gtflow.server.admin;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the splits and merges that lead from any range map to equal ranges. A range is first split
 * at the equal boundaries inside it, and the pieces between two boundaries are then merged.
 */
final class EqualRangeSteps {
  private EqualRangeSteps() {}

  static boolean hasEqualRanges(RangeMap map, int partitionCount) {
    return map.entries().size() == partitionCount
        && IntStream.range(0, partitionCount)
            .allMatch(
                index ->
                    map.entries()
                        .get(index)
                        .range()
                        .equals(HashRange.createEqual(index, partitionCount)));
  }

  /** Returns the steps that can begin now. They change disjoint ranges. */
  static List<RangeStep.Begin> listSteps(RangeLayout layout, int partitionCount) {
    Set<Integer> busyPartitions = new HashSet<>();
    for (RangeChange change : layout.changes()) {
      if (change.phase() != RangeChange.Phase.STARTED) {
        Stream.concat(change.parents().stream(), change.children().stream())
            .forEach(entry -> busyPartitions.add(entry.partition()));
      }
    }
    RangeLookup targets = new RangeLookup(RangeMap.createEqual(partitionCount));
    List<RangeStep.Begin> steps = new ArrayList<>();
    Map<Integer, List<RangeMap.Entry>> piecesByTarget = new TreeMap<>();
    for (RangeMap.Entry entry : layout.map().entries()) {
      int firstTarget = targets.selectIndex((int) entry.range().start());
      int lastTarget = targets.selectIndex((int) (entry.range().end() - 1));
      if (busyPartitions.contains(entry.partition())) {
        continue;
      }
      if (firstTarget == lastTarget) {
        piecesByTarget.computeIfAbsent(firstTarget, target -> new ArrayList<>()).add(entry);
      } else {
        steps.add(createSplit(entry, firstTarget, lastTarget - firstTarget + 1, partitionCount));
      }
    }
    piecesByTarget.forEach(
        (target, pieces) ->
            steps.addAll(listMerges(pieces, HashRange.createEqual(target, partitionCount))));
    return steps;
  }

  private static RangeStep.Begin createSplit(
      RangeMap.Entry parent, int firstTarget, int targetCount, int partitionCount) {
    int childCount = Math.min(targetCount, RangeStep.MAX_FAN_OUT);
    List<HashRange> children = new ArrayList<>();
    long start = parent.range().start();
    for (int child = 1; child <= childCount; child++) {
      int lastTarget = firstTarget + child * targetCount / childCount - 1;
      long end =
          Math.min(parent.range().end(), HashRange.createEqual(lastTarget, partitionCount).end());
      children.add(new HashRange(start, end));
      start = end;
    }
    return new RangeStep.Begin(List.of(parent.partition()), children);
  }

  /** Waits for all pieces of {@code target}, so that its keys pause as seldom as possible. */
  private static List<RangeStep.Begin> listMerges(List<RangeMap.Entry> pieces, HashRange target) {
    List<RangeStep.Begin> merges = new ArrayList<>();
    long hashCount =
        pieces.stream().mapToLong(piece -> piece.range().end() - piece.range().start()).sum();
    if (hashCount < target.end() - target.start()) {
      return merges;
    }
    for (int first = 0; first < pieces.size() - 1; first += RangeStep.MAX_FAN_OUT) {
      List<RangeMap.Entry> parents =
          pieces.subList(first, Math.min(pieces.size(), first + RangeStep.MAX_FAN_OUT));
      merges.add(
          new RangeStep.Begin(
              parents.stream().map(RangeMap.Entry::partition).toList(),
              List.of(
                  new HashRange(
                      parents.get(0).range().start(),
                      parents.get(parents.size() - 1).range().end()))));
    }
    return merges;
  }
}
