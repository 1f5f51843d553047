package dev.gtflow.protocol.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StreamBatchTest {
  private static final Bytes EMPTY_RECORDS = Bytes.wrap(new byte[1_000]);
  private static final StreamPosition END = StreamPosition.START.advance(EMPTY_RECORDS, 1_000);
  private static final StreamBatch COMPRESSED =
      new StreamBatch(StreamPosition.START, END, EMPTY_RECORDS).compress();

  @Test
  void compressionRoundTrips() {
    assertThat(COMPRESSED.records().length()).isLessThan(100);
    assertThat(COMPRESSED.decodeRecords()).isEqualTo(EMPTY_RECORDS);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 999, 1_001})
  void rejectsWrongUncompressedSize(int uncompressedBytes) {
    StreamBatch batch =
        new StreamBatch(StreamPosition.START, END, COMPRESSED.records(), uncompressedBytes);

    assertThatThrownBy(batch::decodeRecords).isInstanceOf(MalformedDataException.class);
  }

  @Test
  void rejectsSizeAboveTheLimitBeforeAllocating() {
    assertThatThrownBy(
            () ->
                new StreamBatch(StreamPosition.START, END, COMPRESSED.records(), Integer.MAX_VALUE))
        .isInstanceOf(IllegalArgumentException.class);
  }
}
