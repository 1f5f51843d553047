package dev.gtflow.runtime.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireWriter;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SourceSampleTest {
  private static final int BATCH_SIZE = 100;

  private final SourceSample sample = new SourceSample();
  private final List<Bytes> sections = new ArrayList<>();

  @Test
  void coversTheWholeInputWithFewSections() {
    sendBatches(0, 10_000, "");

    List<Integer> numbers =
        sample.listRecords().stream()
            .map(record -> Integer.parseInt(new String(record.toArray(), StandardCharsets.UTF_8)))
            .toList();
    assertThat(numbers)
        .hasSize(SourceSample.MAX_RECORD_COUNT)
        .isSorted()
        .anyMatch(number -> number < 250_000)
        .anyMatch(number -> number > 750_000);
    assertThat(sections).hasSizeLessThan(1500);
  }

  @Test
  void restoresFromASnapshotOrFromTheWholeLog() {
    sendBatches(0, 50, "");
    int snapshotIndex = sections.size();
    sample.beginSnapshot();
    sendBatches(50, 100, "");

    for (int firstIndex : List.of(0, snapshotIndex)) {
      SourceSample restored = new SourceSample();
      sections.subList(firstIndex, sections.size()).forEach(restored::restoreSection);
      assertThat(restored.listRecords()).isEqualTo(sample.listRecords());
      assertThat(restored.hasChanges()).isFalse();
    }
  }

  @Test
  void boundsTheBytesOfLargeRecords() {
    sendBatches(0, 2, "x".repeat(5000));
    sendBatches(2, 3, "x".repeat(SourceSample.MAX_BYTES));

    assertThat(sample.listRecords()).hasSize(SourceSample.MAX_BYTES / 5000);
  }

  private void sendBatches(int firstIndex, int endIndex, String suffix) {
    for (int index = firstIndex; index < endIndex; index++) {
      WireWriter batch = new WireWriter();
      for (int offset = 0; offset < BATCH_SIZE; offset++) {
        batch.writeString((index * BATCH_SIZE + offset) + suffix);
      }
      sample.sampleBatch(batch.toBytes(), BATCH_SIZE);
      if (sample.hasChanges() || !sample.isSnapshotComplete()) {
        sections.add(Bytes.concatenate(sample.writeSection().parts()));
      }
    }
  }
}
