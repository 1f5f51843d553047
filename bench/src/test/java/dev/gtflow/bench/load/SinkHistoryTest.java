package dev.gtflow.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.bench.check.Violations;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.wire.WireWriter;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SinkHistoryTest {
  @ParameterizedTest
  @CsvSource({"abc,0", "abcde,0", "ab,1", "axcde,1"})
  void truncatedHistoryIgnoresOnlyLaterRecords(String laterRecords, int expectedViolationCount) {
    Violations violations = new Violations();
    SinkHistory live = new SinkHistory("sink", violations);
    SinkHistory later = new SinkHistory("sink", violations);
    live.addBatch(createBatch(0, 0, "abc"));

    Stream.of(createBatch(0, 0, laterRecords), createBatch(0, 5, "f"), createBatch(1, 0, "z"))
        .flatMap(batch -> live.truncateBatch(batch).stream())
        .forEach(later::addBatch);
    live.checkEqualTo(later);

    assertThat(violations.getDescriptions()).hasSize(expectedViolationCount);
  }

  /** Returns a batch with one record for each of {@code letters}. */
  private static SinkBatch createBatch(int partition, long firstOffset, String letters) {
    WireWriter writer = new WireWriter();
    letters.chars().mapToObj(Character::toString).forEach(writer::writeString);
    return new SinkBatch(
        0, partition, firstOffset, letters.length(), writer.toBytes(), Codecs.STRING.getSchema());
  }
}
