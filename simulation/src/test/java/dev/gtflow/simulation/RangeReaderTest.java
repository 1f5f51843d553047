package dev.gtflow.simulation;

import static dev.gtflow.simulation.RangeTestJob.assertCounts;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.AsyncReader;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkTrimmer;
import dev.gtflow.client.TimeCursors;
import dev.gtflow.client.backup.BackupRepository;
import dev.gtflow.protocol.admin.ChangeJob;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.simulation.RangeTestJob.Read;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Cursors, trims and readers of single partitions across splits and merges. */
class RangeReaderTest {
  private static final ReaderOptions TO_END = ReaderOptions.TO_END;

  private final RangeTestJob job = new RangeTestJob(2, Map.of());
  private final AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);

  /** Sends five rounds. The third change joins keys of both initial partitions. */
  private void sendDuringChanges() {
    job.sendLines(producer);
    job.splitRange(0);
    job.sendLines(producer);
    job.splitRange(2);
    job.sendLines(producer);
    job.mergeRanges(1);
    job.sendLines(producer);
    job.splitRange(1);
    job.sendLines(producer);
    job.waitForLayout(layout -> layout.changes().isEmpty());
  }

  @Test
  void continuesFromTheCursorAfterEachBatch() {
    sendDuringChanges();
    List<String> records = new ArrayList<>();
    Read read = job.readBatches(TO_END, 1);
    while (!read.records().isEmpty()) {
      records.addAll(read.records());
      read = job.readBatches(TO_END.withCursor(read.cursor()), 1);
    }

    assertThat(read.failure()).isEmpty();
    assertCounts(records, 1, 5);
    assertThat(read.cursor().offsets()).hasSize(4);
  }

  @Test
  void cursorBeforeReturnedBatchesRepeatsExactlyThose() {
    sendDuringChanges();
    AsyncReader reader = job.job.followSink(RangeTestJob.SINK);
    List<SinkBatch> batches = new ArrayList<>();
    while (batches.stream().mapToInt(SinkBatch::recordCount).sum() < 5 * RangeTestJob.KEY_COUNT) {
      job.await(reader.whenReadable());
      batches.add(reader.pollBatch().orElseThrow());
    }

    for (int index = 0; index < batches.size(); index++) {
      List<SinkBatch> rest = batches.subList(index, batches.size());
      assertThat(job.readFrom(reader.getCursorBefore(rest)).records())
          .containsExactlyInAnyOrderElementsOf(
              rest.stream().flatMap(batch -> batch.decode(Codecs.STRING).stream()).toList());
    }
  }

  @Test
  void keysKeepTheirInitialPartitionThroughSplits() {
    job.splitRange(1);
    job.splitRange(0);
    job.sendLines(producer);
    AsyncReader reader = job.job.followSink(RangeTestJob.SINK);

    for (int count = 0; count < 4; count++) {
      SinkBatch batch = job.await(reader.readNext()).orElseThrow();
      byte[] key = batch.decode(Codecs.STRING).get(0).replaceAll(",.*", "").getBytes(UTF_8);
      assertThat(batch.initialPartition())
          .isEqualTo(Partitioner.computePartition(key, 0, key.length, 2));
    }
  }

  @Test
  void trimDeletesFinishedRangesAndOnlyEarlierCursorsFail() {
    job.sendLines(producer);
    Cursor early = job.readToEnd(TO_END).cursor();
    job.sendLines(producer);
    Cursor beforeChanges = job.readToEnd(TO_END).cursor();
    job.splitRange(0);
    job.mergeRanges(1);
    job.trimSink(beforeChanges);
    job.waitForLayout(layout -> layout.changes().isEmpty() && layout.sealedRanges().isEmpty());
    job.sendLines(producer);

    assertCounts(job.readFrom(beforeChanges).records(), 3, 3);
    assertCounts(job.readToEnd(TO_END).records(), 3, 3);
    assertThat(job.tryRead(TO_END.withCursor(early)).failure().map(RequestException::getCode))
        .contains(ReadRequest.CURSOR_TRIMMED);
  }

  @Test
  void trimDeletesThePartitionsThatAFrontierOmits() {
    sendDuringChanges();
    Cursor cursor = job.readToEnd(TO_END).cursor();
    job.sendLines(producer);

    job.trimSink(cursor);

    assertCounts(job.readToEnd(TO_END).records(), 6, 6);
    job.waitForLayout(layout -> layout.sealedRanges().isEmpty());
    assertCounts(job.readFrom(cursor).records(), 6, 6);
  }

  @Test
  void timeCursorSkipsEarlierRanges() {
    sendDuringChanges();
    job.simulator.runFor(Duration.ofSeconds(30));
    Instant time =
        Instant.ofEpochMilli(job.cluster.getNodes().get(0).getProcess().getWallClockMillis());
    job.sendLines(producer);
    job.mergeRanges(0);
    job.sendLines(producer);

    Cursor cursor = job.await(TimeCursors.findCursor(job.watchRoutes(), RangeTestJob.SINK, time));

    assertCounts(job.readFrom(cursor).records(), 6, 7);
  }

  @Test
  void partitionReadersKeepTheirKeysThroughSplitsAndMerges() {
    List<Cursor> cursors = new ArrayList<>();
    IntStream.range(0, 2)
        .forEach(number -> cursors.add(job.readToEnd(selectPartition(number)).cursor()));
    sendDuringChanges();

    List<String> records = new ArrayList<>();
    for (int number = 0; number < 2; number++) {
      Read read = job.readBatches(selectPartition(number).withCursor(cursors.get(number)), 1);
      while (!read.records().isEmpty()) {
        records.addAll(read.records());
        read = job.readBatches(selectPartition(number).withCursor(read.cursor()), 1);
      }
      assertThat(read.failure()).isEmpty();
    }

    assertCounts(records, 1, 5);
    assertThat(
            job.tryRead(selectPartition(1).withCursor(cursors.get(0)))
                .failure()
                .map(RequestException::getCode))
        .contains(ReadRequest.INVALID_CURSOR);
  }

  @Test
  void threePartitionReadersKeepTheOrderThroughTwoMerges() {
    RangeTestJob threeRanges = new RangeTestJob(3, Map.of());
    AsyncProducer sender = threeRanges.job.openProducer(RangeTestJob.SOURCE);
    List<Cursor> cursors = new ArrayList<>();
    IntStream.range(0, 3)
        .forEach(number -> cursors.add(threeRanges.readToEnd(selectPartition(number)).cursor()));
    threeRanges.mergeRanges(0);
    threeRanges.sendLines(sender);
    threeRanges.mergeRanges(0);
    threeRanges.sendLines(sender);
    threeRanges.splitRange(0);
    threeRanges.sendLines(sender);
    threeRanges.splitRange(1);
    threeRanges.sendLines(sender);

    List<String> records = new ArrayList<>();
    for (int number = 2; number >= 0; number--) {
      records.addAll(
          threeRanges.readToEnd(selectPartition(number).withCursor(cursors.get(number))).records());
    }

    assertThat(records).hasSize(4 * RangeTestJob.KEY_COUNT).doesNotHaveDuplicates();
    assertCounts(records, 1, 4);
  }

  @Test
  void partitionReaderKeepsItsKeysIfItsFirstPartitionIsDeleted() {
    Cursor start =
        new Cursor(
            job.getJob().id(), RangeTestJob.SINK, Map.of(job.getJob().listTasks().get(0), 0L));
    job.mergeRanges(0);
    job.waitForLayout(layout -> layout.changes().isEmpty() && layout.sealedRanges().isEmpty());
    job.sendLines(producer);

    assertThat(job.readToEnd(selectPartition(1).withCursor(start)).records())
        .containsExactlyElementsOf(
            job.readToEnd(TO_END).records().stream()
                .filter(
                    record ->
                        HashRange.createEqual(1, 2).containsHash(RangeTestJob.hashKey(record)))
                .toList());
  }

  @Test
  void cursorOfARangeContinuesInItsPartsAndInNoWiderRange() {
    job.sendLines(producer);
    HashRange half = HashRange.createEqual(0, 2);
    List<String> records =
        new ArrayList<>(job.readToEnd(TO_END.withHashRange(HashRange.createEqual(1, 2))).records());
    Read first = job.readToEnd(TO_END.withHashRange(half));
    records.addAll(first.records());
    assertCounts(records, 1, 1);
    sendDuringChanges();

    List<String> parts = new ArrayList<>();
    for (int index = 0; index < 5; index++) {
      parts.addAll(
          job.readToEnd(
                  TO_END.withHashRange(HashRange.createEqual(index, 10)).withCursor(first.cursor()))
              .records());
    }

    assertThat(parts)
        .containsExactlyInAnyOrderElementsOf(
            job.readToEnd(TO_END.withHashRange(half).withCursor(first.cursor())).records())
        .hasSize(5 * first.records().size());
    assertThat(
            job.tryRead(TO_END.withCursor(first.cursor())).failure().map(RequestException::getCode))
        .contains(ReadRequest.INVALID_CURSOR);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void numbersIndexThePresentRangesAfterACursorOfTheWholeSink(boolean isTimeCursor) {
    Cursor beforeChanges = job.readToEnd(TO_END).cursor();
    job.sendLines(producer);
    job.mergeRanges(0);
    job.sendLines(producer);
    Cursor start =
        isTimeCursor
            ? job.await(TimeCursors.findCursor(job.watchRoutes(), RangeTestJob.SINK, Instant.EPOCH))
            : beforeChanges;

    assertCounts(job.readToEnd(selectPartition(0).withCursor(start)).records(), 1, 2);
  }

  @Test
  void laterPartitionReadersGetTheirKeysFromEarlierRangesAndTrimThoseTogether() {
    sendDuringChanges();
    List<Read> reads =
        IntStream.range(0, 4).mapToObj(number -> job.readToEnd(selectPartition(number))).toList();
    assertCounts(reads.stream().flatMap(read -> read.records().stream()).toList(), 1, 5);

    assertThatThrownBy(() -> job.trimSink(reads.get(3).cursor()))
        .hasMessageContaining("hold older records");
    assertCounts(job.readToEnd(TO_END).records(), 1, 5);
    // Whether or not it succeeds, the trim of one reader must keep the records of the others.
    job.await(
        new SinkTrimmer(job.watchRoutes(), RangeTestJob.SINK, reads.get(0).cursor())
            .trimRecords()
            .handle((unused, failure) -> true));
    assertThat(job.readToEnd(TO_END).records())
        .containsAll(reads.stream().skip(1).flatMap(read -> read.records().stream()).toList());
    job.await(
        new SinkTrimmer(
                job.watchRoutes(), RangeTestJob.SINK, reads.stream().map(Read::cursor).toList())
            .trimRecords());

    assertThat(job.readToEnd(TO_END).records()).isEmpty();
  }

  @Test
  void restoredJobHasTheSealedRangesAndRefusesLaterCursors() {
    sendDuringChanges();
    Cursor before = job.readBatches(TO_END, 5).cursor();
    List<String> rest = job.readFrom(before).records();
    Cursor atCut = job.readToEnd(TO_END).cursor();
    BackupRepository repository = new BackupRepository(new MemoryStore());
    job.await(job.cluster.startBackupClient(repository).backUpJob(RangeTestJob.NAME));
    job.mergeRanges(0);
    Cursor afterChange = job.readFrom(atCut).cursor();
    job.sendLines(producer);
    Cursor afterRecords = job.readFrom(atCut).cursor();
    job.await(job.job.startChange(ChangeJob.Action.DELETE));

    job.await(
        job.cluster
            .startBackupClient(repository)
            .restoreJob(Optional.empty(), RangeTestJob.NAME, false));
    assertThat(job.readFrom(before).records()).containsExactlyInAnyOrderElementsOf(rest);
    job.await(job.postLines());
    // The child gets the number that the original job gave to another range.
    job.mergeRanges(2);
    job.await(job.postLines());

    assertCounts(job.readToEnd(TO_END).records(), 1, 7);
    assertCounts(job.readFrom(atCut).records(), 6, 7);
    assertCounts(job.readFrom(afterChange).records(), 6, 7);
    assertThat(job.tryRead(TO_END.withCursor(afterRecords)).failure().orElseThrow())
        .hasMessageContaining("written after backup");
  }

  private static ReaderOptions selectPartition(int number) {
    return TO_END.withPartitions(Set.of(number));
  }
}
