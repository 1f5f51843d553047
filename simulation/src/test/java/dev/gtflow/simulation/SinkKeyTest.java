package dev.gtflow.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.client.AsyncProducer;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Two readers of single partitions share a merged partition of a sink that no keyed stage feeds.
 */
class SinkKeyTest {
  /**
   * Sends a round before a merge, one after it, and one after a split. Returns the start cursors.
   */
  private static List<Cursor> sendDuringChanges(SinkShape shape, RangeTestJob job) {
    List<Cursor> cursors =
        IntStream.range(0, 2)
            .mapToObj(number -> job.readToEnd(selectPartition(number)).cursor())
            .toList();
    AsyncProducer producer = job.job.openProducer(RangeTestJob.SOURCE);
    shape.sendRound(job, producer, 1);
    job.mergeRanges(0);
    shape.sendRound(job, producer, 2);
    job.splitRange(0);
    shape.sendRound(job, producer, 3);
    return cursors;
  }

  @ParameterizedTest
  @EnumSource(names = {"ARCHIVE", "MAPPED", "JSON"})
  void eachReaderKeepsItsKeys(SinkShape shape) {
    RangeTestJob job = shape.deployJob(2);
    List<Cursor> cursors = sendDuringChanges(shape, job);

    List<String> records = new ArrayList<>();
    for (int number = 0; number < 2; number++) {
      records.addAll(
          job.readToEnd(selectPartition(number).withCursor(cursors.get(number))).records());
    }

    RangeTestJob.assertCounts(records, 1, 3);
  }

  @Test
  void unorderedRecordsAreSpreadEvenly() {
    RangeTestJob job = SinkShape.UNORDERED.deployJob(1);
    SinkShape.UNORDERED.sendRound(job, job.job.openProducer(RangeTestJob.SOURCE), 1);

    List<List<String>> parts =
        IntStream.range(0, 4)
            .mapToObj(
                index ->
                    job.readToEnd(
                            ReaderOptions.TO_END.withHashRange(HashRange.createEqual(index, 4)))
                        .records())
            .toList();

    assertThat(parts).allSatisfy(part -> assertThat(part).hasSizeBetween(15, 17));
    RangeTestJob.assertCounts(parts.stream().flatMap(List::stream).toList(), 1, 1);
  }

  @Test
  void bothReadersStopBeforeRecordsWithoutKeysUntilTheyAcceptAnyOrder() {
    RangeTestJob job = SinkShape.SUPPLIED_KEY.deployJob(2);
    List<Cursor> cursors = sendDuringChanges(SinkShape.SUPPLIED_KEY, job);

    List<String> before = new ArrayList<>();
    List<String> after = new ArrayList<>();
    for (int number = 0; number < 2; number++) {
      RangeTestJob.Read read = job.tryRead(selectPartition(number).withCursor(cursors.get(number)));
      RequestException failure = read.failure().orElseThrow();
      assertThat(failure.getCode()).isEqualTo(ReadRequest.PARTITIONS_CHANGED);
      before.addAll(read.records());
      Cursor accepting = Cursor.decode(failure.getMessage().replaceAll(".* ", ""));
      after.addAll(job.readToEnd(selectPartition(number).withCursor(accepting)).records());
    }

    RangeTestJob.assertCounts(before, 1, 1);
    RangeTestJob.assertCounts(after.stream().sorted().toList(), 2, 3);
  }

  private static ReaderOptions selectPartition(int number) {
    return ReaderOptions.TO_END.withPartitions(Set.of(number));
  }
}
