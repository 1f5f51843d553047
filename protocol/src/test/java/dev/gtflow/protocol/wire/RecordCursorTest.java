package dev.gtflow.protocol.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecordCursorTest {
  @Test
  void readsLengthsAtEveryPrefixSize() {
    List<Integer> expected = List.of(0, 1, 127, 128, 16_383, 16_384, RecordCursor.MAX_RECORD_BYTES);
    WireWriter writer = new WireWriter();
    expected.forEach(length -> writer.writeBytes(Bytes.wrap(new byte[length])));

    List<Integer> lengths = new ArrayList<>();
    for (RecordCursor cursor = new RecordCursor(writer.toBytes()); cursor.advance(); ) {
      lengths.add(cursor.getLength());
    }

    assertThat(lengths).isEqualTo(expected);
  }

  @Test
  void rejectsTruncatedBatches() {
    for (byte[] batch :
        List.of(new byte[] {2, 0}, new byte[] {-1}, new byte[] {-1, -1, -1, -1, 15})) {
      assertThatThrownBy(() -> new RecordCursor(Bytes.wrap(batch)).advance())
          .isInstanceOf(MalformedDataException.class);
    }
    assertThatThrownBy(() -> RecordCursor.skipRecords(Bytes.wrap(new byte[] {0}), 2))
        .isInstanceOf(MalformedDataException.class);
  }
}
