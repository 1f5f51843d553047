package dev.gtflow.runtime.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BatchQueueTest {
  private static final int RECORD_BYTES = 4;

  private final BatchQueue queue = new BatchQueue();
  private final List<String> reports = new ArrayList<>();

  @Test
  void joinedBatchesReportProgressToTheirOwnListeners() {
    for (int index = 10; index < 30; index++) {
      submitBatch(index);
    }
    assertThat(queue.peekRecords().length()).isEqualTo(40 * RECORD_BYTES);

    queue.consume(3 * RECORD_BYTES, 3);
    assertThat(reports).containsExactly("10: 2 from a10, true", "11: 1 from a11, false");
    assertThat(new WireReader(queue.peekRecords()).readString()).isEqualTo("b11");

    submitBatch(30);
    queue.consume(queue.peekRecords().length(), 37);
    assertThat(reports)
        .hasSize(21)
        .contains("11: 1 from b11, true")
        .endsWith("29: 2 from a29, true");
    assertThat(queue.getQueuedBytes()).isEqualTo(2 * RECORD_BYTES);
    assertThat(new WireReader(queue.peekRecords()).readString()).isEqualTo("a30");
  }

  private void submitBatch(int index) {
    WireWriter writer = new WireWriter();
    writer.writeString("a" + index);
    writer.writeString("b" + index);
    queue.submit(
        writer.toBytes(),
        (records, recordCount, isComplete) ->
            reports.add(
                "%s: %s from %s, %s"
                    .formatted(
                        index, recordCount, new WireReader(records).readString(), isComplete)));
  }
}
