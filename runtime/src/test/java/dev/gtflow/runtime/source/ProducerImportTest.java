package dev.gtflow.runtime.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.InheritedPositions;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.route.RangeChanges;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ProducerImportTest {
  private static final RangeMap HALVES = RangeMap.createEqual(2);

  private MemoryBudget nodeArchives = new MemoryBudget(1 << 30).createShare();

  @Test
  void idleProducerKeepsExactlyItsPositionsThroughAThousandSplitsAndMerges() {
    RangeLayout layout = RangeLayout.createEqual(2);
    RangeMap map = layout.map();
    Map<Integer, ProducerTable> tables = new HashMap<>(Map.of(0, createTable(), 1, createTable()));
    storeRow(tables.get(0), Kind.DIRECT, 100, /* isArchived= */ true);
    storeRow(tables.get(1), Kind.DIRECT, 80, /* isArchived= */ true);
    SplittableRandom random = new SplittableRandom(1);
    for (int step = 0; step < 1_000; step++) {
      RangeMap previous = map;
      int index = random.nextInt(map.entries().size());
      RangeMap.Entry parent = map.entries().get(index);
      HashRange range = parent.range();
      layout =
          RangeChanges.applyChange(
              layout,
              index < map.entries().size() - 1 && random.nextInt(3) > 0
                  ? RangeStep.Begin.createMerge(parent, map.entries().get(index + 1))
                  : RangeStep.Begin.createSplit(
                      parent,
                      range.start() + (range.end() - range.start()) / random.nextInt(2, 4)));
      map = layout.map();
      for (RangeMap.Entry child : map.entries()) {
        if (!tables.containsKey(child.partition())) {
          tables.put(child.partition(), importTables(child.range(), previous, tables));
        }
      }
    }

    ProducerEntry entry = importTables(HashRange.FULL, map, tables).findAnyEntry("gateway");

    assertThat(entry.durable.sequence()).isEqualTo(80);
    assertThat(entry.inherited.subranges())
        .containsExactly(
            new InheritedPositions.Subrange(HALVES.getRange(0), new ProducerPosition(100, 100, 7)));
  }

  @Test
  void mergesAnArchivedRowWithAnEntryAndKeepsItsRetirement() {
    Map<Integer, ProducerTable> parents = Map.of(0, createTable(), 1, createTable());
    storeRow(parents.get(0), Kind.RETIRED, 100, /* isArchived= */ true);
    storeRow(parents.get(1), Kind.DIRECT, 80, /* isArchived= */ false);

    ProducerTable child = importTables(HashRange.FULL, HALVES, parents);

    ProducerEntry entry = child.findEntry("gateway");
    assertThat(entry.registration.kind()).isEqualTo(Kind.RETIRED);
    assertThat(entry.durable.sequence()).isEqualTo(80);
    assertThat(entry.inherited.subranges()).hasSize(1);
    assertThat(child.getArchive().getRowCount()).isZero();
  }

  @Test
  void refusesMoreCopiesOfAnArchiveThanTheNodeHasMemoryFor() {
    nodeArchives = new MemoryBudget(40).createShare();
    Map<Integer, ProducerTable> parents = Map.of(0, createTable());
    storeRow(parents.get(0), Kind.DIRECT, 100, /* isArchived= */ true);
    importTables(HALVES.getRange(0), RangeMap.createEqual(1), parents);

    assertThatThrownBy(() -> importTables(HALVES.getRange(1), RangeMap.createEqual(1), parents))
        .hasMessageContaining("would exceed 40 bytes");
  }

  private ProducerTable importTables(
      HashRange range, RangeMap parentMap, Map<Integer, ProducerTable> parents) {
    ProducerTable child = createTable();
    ProducerImport merge = new ProducerImport(child, range, nodeArchives);
    parentMap
        .listOverlaps(range)
        .forEach(
            partition -> merge.addParent(parents.get(partition), parentMap.getRange(partition)));
    merge.finishImport();
    return child;
  }

  private ProducerTable createTable() {
    return new ProducerTable(
        10,
        nodeArchives.createShare(),
        () -> FormatLevel.CURRENT,
        PositionConverter.WHOLE_STREAM,
        entry -> {});
  }

  private static void storeRow(ProducerTable table, Kind kind, long sequence, boolean isArchived) {
    table.restoreRow(
        new ProducerTable.Row(
            "gateway",
            Registration.createWithoutGrant(kind),
            new StreamPosition(sequence, 7),
            0,
            isArchived,
            sequence,
            Optional.empty()),
        /* isConverted= */ false);
  }
}
