package dev.gtflow.runtime.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.ingest.ProducerPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.source.ProducerEntry.Kind;
import dev.gtflow.runtime.source.ProducerEntry.Registration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

class ProducerTableTest {
  private static final Registration OPEN = new Registration(Kind.DIRECT, 1, 0xAB, 1);
  private static final Registration CLOSED = OPEN.revokeGrant(Kind.DIRECT);

  private final List<Bytes> log = new ArrayList<>();
  private final MemoryBudget memory = new MemoryBudget(1 << 30);
  private ProducerTable table =
      new ProducerTable(
          100_000,
          memory.createShare(),
          () -> FormatLevel.CURRENT,
          PositionConverter.WHOLE_STREAM,
          entry -> {});

  @Test
  void dailyIdsKeepTheirPositionsInTwentyBytesEach() {
    for (int day = 0; day < 150; day++) {
      for (int gateway = 0; gateway < 1000; gateway++) {
        storeRecords(gateway + "/" + day, CLOSED, day + 1);
      }
      writeCheckpoint();
      advanceDays(1);
    }
    log.clear();
    table.beginSnapshot();
    while (!table.isSnapshotComplete()) {
      writeCheckpoint();
      advanceDays(1);
    }
    restoreTable(100_000);

    assertThat(table.streamEntries().count()).isLessThanOrEqualTo(7000);
    assertThat(Bytes.sumLengths(log)).isLessThan(150_000 * 22);
    for (int day = 0; day < 150; day++) {
      assertThat(table.register("7/" + day, OPEN).durable)
          .isEqualTo(new ProducerPosition(day + 1, day + 1, -1));
    }
  }

  @Test
  void killedAnonymousProducerLeavesNothing() {
    storeRecords("~ab", OPEN, 5);
    storeRecords("named", OPEN, 5);
    storeRecords("alive", OPEN, 5);
    writeCheckpoint();

    advanceDays(29);
    assertThat(table.findEntry("~ab")).isNotNull();
    table.recordContact(table.findEntry("alive"));
    advanceDays(1);
    restoreTable(10);

    assertThat(table.streamEntries().map(entry -> entry.id)).containsExactly("alive");
    assertThat(table.findAnyEntry("~ab")).isNull();
    assertThat(table.findAnyEntry("named").durable.sequence()).isEqualTo(5);
  }

  @Test
  void fullTableArchivesClosedIdsButNotOpenOnes() {
    restoreTable(2);
    storeRecords("open", OPEN, 1);
    storeRecords("retired", Registration.createWithoutGrant(Kind.RETIRED), 1);
    writeCheckpoint();

    storeRecords("new", OPEN, 1);
    restoreTable(2);

    assertThat(table.findAnyEntry("retired").registration.kind()).isEqualTo(Kind.RETIRED);
    assertThatThrownBy(() -> table.register("third", OPEN)).hasMessageContaining("2 open ids");
  }

  @Test
  void fullTableArchivesAKilledProducerAfterTwoHours() {
    restoreTable(1);
    storeRecords("killed", OPEN, 1);
    writeCheckpoint();
    for (int minute = 0; minute < 120; minute++) {
      table.advanceUptime();
    }

    storeRecords("new", OPEN, 1);

    assertThat(table.findEntry("killed")).isNull();
    assertThat(table.findAnyEntry("killed").durable.sequence()).isOne();
  }

  @Test
  void archiveStopsGrowingAtItsShareOfTheMemoryBudget() {
    MemoryBudget nodeMemory = new MemoryBudget(400);
    table =
        new ProducerTable(
            100,
            nodeMemory.createShare(),
            () -> FormatLevel.CURRENT,
            PositionConverter.WHOLE_STREAM,
            entry -> {});
    for (int index = 0; index < 30; index++) {
      storeRecords("id-" + index, OPEN, 1);
    }
    writeCheckpoint();
    advanceDays(30);

    assertThat(nodeMemory.getUsedBytes()).isEqualTo(12 * 16);
    assertThat(table.streamEntries()).hasSize(30 - 12);
    table.close();
    assertThat(nodeMemory.getUsedBytes()).isZero();
  }

  @Test
  void keepAliveSurvivesARestore() {
    storeRecords("connected", OPEN, 1);
    writeCheckpoint();
    for (int minute = 0; minute < 10; minute++) {
      table.advanceUptime();
    }

    table.recordContact(table.findEntry("connected"));
    restoreTable(10);

    assertThat(table.getIdleMinutes(table.findEntry("connected"))).isZero();
  }

  @Test
  void archiveKeepsTheRequestBoundariesOfHttpProducersWithoutCountingThem() {
    restoreTable(1);
    Set<StreamPosition> boundaries = Set.of(new StreamPosition(2, 7), new StreamPosition(4, 8));
    table.setBoundaryFinder(producerId -> boundaries);

    // The archive's limit is 50.
    for (int index = 0; index <= 50; index++) {
      storeRecords("truck" + index, Registration.createWithoutGrant(Kind.HTTP), 6);
      writeCheckpoint();
    }
    restoreTable(1);

    assertThat(table.listArchivedBoundaries("truck49")).hasSameElementsAs(boundaries);
    assertThat(table.listArchivedBoundaries("truck50")).isEmpty();
  }

  private void storeRecords(String producerId, Registration registration, long recordCount) {
    ProducerEntry entry = table.register(producerId, registration);
    entry.received = new ProducerPosition(recordCount, recordCount, -1);
    entry.processed = entry.received;
  }

  private void advanceDays(int dayCount) {
    for (int minute = 0; minute < dayCount * 24 * 60; minute++) {
      table.advanceUptime();
    }
  }

  private void writeCheckpoint() {
    CheckpointSection section = table.writeSection();
    log.add(Bytes.concatenate(section.parts()));
    section.onDurable().run();
  }

  private void restoreTable(int maxEntryCount) {
    writeCheckpoint();
    table =
        new ProducerTable(
            maxEntryCount,
            memory.createShare(),
            () -> FormatLevel.CURRENT,
            PositionConverter.WHOLE_STREAM,
            entry -> {});
    log.forEach(table::restoreSection);
    table.finishRestore();
  }
}
