package dev.gtflow.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.HasTableOperations;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.parquet.InternalReader;
import org.apache.iceberg.exceptions.CommitStateUnknownException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.parquet.Parquet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableCommitTest {
  record Event(String truck, long timeMs) {}

  private static final Codec<Event> EVENTS = Codecs.ofRecord(Event.class);
  private static final long DAY_MILLIS = Duration.ofDays(1).toMillis();

  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"hadoop", "jdbc"})
  void refusesTheCommitOfASupersededWriter(String type) throws IOException {
    try (TestTable table =
        new TestTable(
            Map.of(
                "type",
                type,
                "warehouse",
                "file://" + directory,
                "uri",
                "jdbc:sqlite:" + directory.resolve("catalog.db")))) {
      checkFencing(table);
    }
  }

  /**
   * Lets a second writer take over while the first has cached metadata, and again before its next
   * commit.
   */
  static void checkFencing(TestTable table) {
    table.createTable(EVENTS);
    List<Event> events = createEvents(0, 3, 1);
    TableWriter first = table.openWriter(EVENTS);
    table.appendValues(first, EVENTS, events.subList(0, 1));
    first.checkOwnership();
    TableWriter second = table.openWriter(EVENTS);

    assertThatThrownBy(() -> table.appendValues(first, EVENTS, events.subList(1, 2)))
        .hasMessageContaining("has taken over");
    assertThatThrownBy(first::checkOwnership).hasMessageContaining("has taken over");
    assertThat(second.getState().cursors()).containsEntry("test", "after 1");
    table.appendValues(second, EVENTS, events.subList(1, 3));
    assertThat(table.replayRecords()).isEqualTo(TestTable.encodeValues(EVENTS, events));
  }

  @Test
  void doesNotReportSuccessForAVersionThatWasDeletedDuringAPause() throws IOException {
    try (TestTable table = new TestTable(directory)) {
      table.createTable(EVENTS);
      table
          .loadTable()
          .updateProperties()
          .set(TableProperties.METADATA_PREVIOUS_VERSIONS_MAX, "1")
          .commit();
      TableOperations paused = ((HasTableOperations) table.loadTable()).operations();
      TableMetadata base = paused.current();
      table.appendValues(table.openWriter(EVENTS), EVENTS, createEvents(0, 1, 1));

      assertThatThrownBy(() -> paused.commit(base, base.replaceProperties(Map.of("a", "b"))))
          .isInstanceOf(CommitStateUnknownException.class);
      assertThat(table.replayRecords()).hasSize(1);
    }
  }

  @Test
  void keepsTheCursorThroughExpiryAndRewindsItWithARollback() throws IOException {
    try (TestTable table = new TestTable(directory)) {
      table.createTable(EVENTS);
      TableWriter writer = table.openWriter(EVENTS);
      table.appendValues(writer, EVENTS, createEvents(0, 1, 1));
      long snapshotId = table.loadTable().currentSnapshot().snapshotId();
      table.appendValues(writer, EVENTS, createEvents(1, 2, 1));
      table.loadTable().manageSnapshots().rollbackTo(snapshotId).commit();

      assertThatThrownBy(() -> table.appendValues(writer, EVENTS, createEvents(2, 3, 1)))
          .hasMessageContaining("has changed");
      assertThat(table.openWriter(EVENTS).getState().cursors()).containsEntry("test", "after 1");

      table.loadTable().newAppend().commit();
      table.loadTable().expireSnapshots().expireOlderThan(Long.MAX_VALUE).retainLast(1).commit();
      assertThat(table.loadTable().snapshots()).hasSize(1);
      assertThat(table.openWriter(EVENTS).getState().cursors()).containsEntry("test", "after 1");
    }
  }

  @Test
  void mergesSmallFilesAndReplaysEveryRangeInOrder() throws IOException {
    try (TestTable table = new TestTable(directory)) {
      table.createTable(EVENTS, "--partition-by=day(timeMs)", "--key-field=truck");
      table
          .loadTable()
          .updateProperties()
          .set(TableProperties.MAX_SNAPSHOT_AGE_MS, "0")
          .set(TableProperties.MIN_SNAPSHOTS_TO_KEEP, "1")
          .commit();
      TableWriter writer = table.openWriter(EVENTS);
      List<Event> events = createEvents(0, 480, 3);
      for (int first = 0; first < events.size(); first += 30) {
        List<DataFile> files =
            table.appendValues(writer, EVENTS, events.subList(first, first + 30));
        new Compactor(writer, new TableFiles(writer.getTable()), table.executor)
            .mergeSmallFiles(files, 100);
        writer.expireSnapshots();
      }

      // Each day had 16 files of 10 rows.
      assertThat(table.loadTable().currentSnapshot().summary())
          .containsEntry("total-data-files", "6");
      assertThat(table.loadTable().snapshots()).hasSizeLessThan(20);
      List<Text> records = TestTable.encodeValues(EVENTS, events);
      assertThat(table.replayRecords()).isEqualTo(records);
      assertThat(table.replayRecords(Optional.empty(), 77, 3000))
          .isEqualTo(records.subList(77, 480));
      for (String column : List.of("_time", "timeMs")) {
        TimeRange range =
            new TimeRange(
                table.loadTable().schema().findField(column).fieldId(),
                (DAY_MILLIS + 100) * 1000,
                (DAY_MILLIS + 400) * 1000);
        assertThat(
                new TableReader(table.loadTable(), Expressions.alwaysTrue(), Optional.of(range))
                    .getFiles())
            .hasSize(2);
        assertThat(table.replayRecords(Optional.of(range), 0, Long.MAX_VALUE))
            .isEqualTo(
                IntStream.range(100, 400)
                    .filter(index -> index % 3 == 1)
                    .mapToObj(records::get)
                    .toList());
      }
    }
  }

  @Test
  void computesMarksThatNoLaterRecordPrecedes() throws IOException {
    try (TestTable table = new TestTable(directory)) {
      table.createTable(EVENTS, "--partition-by=day(timeMs)");
      TableWriter writer = table.openWriter(EVENTS);
      // The third commit has a time before the second's.
      for (long timeMs : List.of(10L, 30L, 20L, 40L)) {
        table.appendValues(writer, EVENTS, List.of(new Event("T", timeMs)));
      }
      TableReader reader =
          new TableReader(table.loadTable(), Expressions.alwaysTrue(), Optional.empty());
      long[] minTimes =
          reader.computeRemainingMinTimes(table.loadTable().schema().findField("_time").fieldId());
      ReplayWindows windows =
          new ReplayWindows(reader, 0, () -> record -> record, table.executor, 1);

      assertThat(
              Stream.generate(windows::loadWindow)
                  .takeWhile(Optional::isPresent)
                  .map(window -> minTimes[window.get().nextFileIndex()]))
          .containsExactly(20_000L, 20_000L, 40_000L, Long.MAX_VALUE);
    }
  }

  @Test
  void sortsEachFileByKeyAndThenPosition() throws IOException {
    try (TestTable table = new TestTable(directory)) {
      table.createTable(EVENTS, "--key-field=truck");
      List<Event> events = createEvents(0, 100, 1);
      DataFile file = table.appendValues(table.openWriter(EVENTS), EVENTS, events).get(0);
      var schema = table.loadTable().schema();
      List<Event> stored = new ArrayList<>();
      try (CloseableIterable<StructLike> rows =
          Parquet.read(table.loadTable().io().newInputFile(file.location()))
              .project(schema)
              .createReaderFunc(type -> InternalReader.create(schema, type))
              .build()) {
        rows.forEach(
            row -> stored.add(new Event(row.get(0, String.class), row.get(1, Long.class))));
      }

      assertThat(stored)
          .isEqualTo(events.stream().sorted(Comparator.comparing(Event::truck)).toList());
    }
  }

  /** Returns events whose times alternate between {@code dayCount} days. */
  private static List<Event> createEvents(int from, int to, int dayCount) {
    return IntStream.range(from, to)
        .mapToObj(
            index -> new Event("T" + (index * 5 % 17), (index % dayCount) * DAY_MILLIS + index))
        .toList();
  }
}
