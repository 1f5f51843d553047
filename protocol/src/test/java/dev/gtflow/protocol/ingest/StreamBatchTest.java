package dev.gtflow.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamBatchTest {
  private static final Bytes EMPTY_RECORDS = Bytes.wrap(new byte[1_000]);
  private static final Bytes GAPS = Bytes.wrap(new byte[1_000]);
  private static final ProducerPosition END = new ProducerPosition(1_000, 1_000, 0);
  private static final StreamBatch COMPRESSED =
      new StreamBatch(ProducerPosition.START, END, GAPS, EMPTY_RECORDS).compress();

  @Test
  void compressionRoundTrips() {
    assertThat(COMPRESSED.records().length()).isLessThan(100);
    assertThat(COMPRESSED.decodeRecords()).isEqualTo(EMPTY_RECORDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 999, 1_001})
  void rejectsWrongUncompressedSize(int uncompressedBytes) {
    StreamBatch batch =
        new StreamBatch(ProducerPosition.START, END, GAPS, COMPRESSED.records(), uncompressedBytes);

    assertThatThrownBy(batch::decodeRecords).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void rejectsSizeAboveTheLimitBeforeAllocating() {
    assertThatThrownBy(
            () ->
                new StreamBatch(
                    ProducerPosition.START, END, GAPS, COMPRESSED.records(), Integer.MAX_VALUE))
        .isInstanceOf(IllegalArgumentException.class);
  }

  @Test
  void rejectsNumbersThatDoNotMatchTheRecordsOrTheInterval() {
    for (StreamBatch batch :
        List.of(
            new StreamBatch(ProducerPosition.START, END, GAPS.slice(0, 999), EMPTY_RECORDS),
            new StreamBatch(ProducerPosition.START, END, GAPS, EMPTY_RECORDS.slice(0, 999)),
            new StreamBatch(ProducerPosition.START, END.withSequence(999), GAPS, EMPTY_RECORDS))) {
      assertThatThrownBy(batch::decodeRecords).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void concatenationKeepsNumbersOfAnySize() {
    List<StreamBatch> batches = new ArrayList<>();
    List<Long> expected = new ArrayList<>();
    ProducerPosition start = ProducerPosition.START;
    for (long gap : List.of(0L, 127L, 128L, 1L << 14, 1L << 35, 1L << 62)) {
      byte[] gaps = new byte[SequenceCursor.countGapBytes(gap)];
      assertThat(SequenceCursor.writeGap(gaps, 0, gap)).isEqualTo(gaps.length);
      long sequence = start.sequence() + gap;
      ProducerPosition end = new ProducerPosition(sequence + 3, sequence + 3, 0);
      batches.add(new StreamBatch(start, end, Bytes.wrap(gaps), EMPTY_RECORDS.slice(0, 1)));
      expected.add(sequence);
      start = end;
    }

    SequenceCursor cursor = new SequenceCursor(StreamBatch.concatenate(batches));

    assertThat(Stream.generate(cursor::readSequence).limit(expected.size())).isEqualTo(expected);
    assertThat(cursor.hasNext()).isFalse();
  }
}
