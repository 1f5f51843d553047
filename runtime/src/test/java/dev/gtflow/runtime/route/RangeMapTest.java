package dev.gtflow.runtime.route;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeMapTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 7, 64, 300, 4096})
  void equalRangesAreThePartitionsOfStoredState(int partitionCount) {
    RangeMap map = RangeMap.createEqual(partitionCount);

    verifyLookup(map);
    for (RangeMap.Entry entry : map.entries()) {
      for (long hash : List.of(entry.range().start(), entry.range().end() - 1)) {
        assertThat(Partitioner.selectPartition((int) hash, partitionCount))
            .isEqualTo(entry.partition());
      }
    }
  }

  @Test
  void childrenNameTheirParentsAndNeverReuseANumber() {
    SplittableRandom random = new SplittableRandom(1);
    RangeLayout layout = RangeLayout.createEqual(3);
    RangeMap map = layout.map();
    Set<Integer> usedPartitions = new HashSet<>(Set.of(0, 1, 2));
    for (int step = 1; step <= 1_000; step++) {
      RangeMap previous = map;
      int index = random.nextInt(map.entries().size());
      RangeMap.Entry parent = map.entries().get(index);
      boolean isMerge = index < map.entries().size() - 1 && random.nextBoolean();
      HashRange range = parent.range();
      if (!isMerge && range.end() - range.start() == 1) {
        continue;
      }
      layout =
          RangeChanges.applyChange(
              layout,
              isMerge
                  ? RangeStep.Begin.createMerge(parent, map.entries().get(index + 1))
                  : RangeStep.Begin.createSplit(
                      parent, random.nextLong(range.start() + 1, range.end())));
      map = layout.map();

      assertThat(map.version()).isEqualTo(previous.version() + 1);
      verifyLookup(map);
      for (RangeMap.Entry child : map.entries().subList(index, index + (isMerge ? 1 : 2))) {
        assertThat(usedPartitions.add(child.partition())).isTrue();
        assertThat(child.parents()).isEqualTo(previous.listOverlaps(child.range()));
      }
    }
  }

  @Test
  void refusesGapsAndRepeatedPartitions() {
    List<RangeMap.Entry> entries = RangeMap.createEqual(2).entries();
    RangeMap.Entry repeated = new RangeMap.Entry(0, entries.get(1).range(), List.of());

    for (List<RangeMap.Entry> invalid :
        List.of(entries.subList(0, 1), entries.subList(1, 2), List.of(entries.get(0), repeated))) {
      assertThatThrownBy(() -> new RangeMap(1, invalid))
          .isInstanceOf(IllegalArgumentException.class);
    }
  }

  private static void verifyLookup(RangeMap map) {
    RangeLookup lookup = new RangeLookup(map);
    for (RangeMap.Entry entry : map.entries()) {
      assertThat(lookup.selectPartition((int) entry.range().start())).isEqualTo(entry.partition());
      assertThat(lookup.selectPartition((int) (entry.range().end() - 1)))
          .isEqualTo(entry.partition());
    }
  }
}
