package dev.gtflow.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.client.CountedRepeat;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.producer.CountedOverlap;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import dev.gtflow.protocol.ingest.InheritedPositions;
import java.io.IOException;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Converts the positions that revision 9acb93c8 left when it was killed in the middle of a send.
 */
class CountedConversionTest {
  private final Properties fixture = new Properties();

  CountedConversionTest() throws IOException {
    try (var file = getClass().getResourceAsStream("/counted-positions.properties")) {
      fixture.load(file);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed", "unkeyed"})
  void intentsIdentifyExactlyTheStoredRecords(String source) {
    CountedConversion conversion = createConversion(source, /* hasGap= */ false);

    conversion.addIntents(SendIntent.decode(fixture.getProperty(source + ".intent")).entries());

    assertThat(conversion.isComplete()).isTrue();
    assertThat(listSkippedOffsets(conversion)).isEqualTo(listStoredOffsets(source));
    SourcePosition position = SourcePosition.decode(conversion.getPosition().encode());
    assertThat(position.recordCount()).isEqualTo(position.offset().offset());
    assertThat(position.isCounted()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed", "unkeyed"})
  void replayIdentifiesExactlyTheStoredRecords(String source) {
    CountedConversion conversion = replayRecords(source, 100, /* isUnverified= */ false);

    assertThat(conversion.isComplete()).isTrue();
    assertThat(conversion.hasMismatch()).isFalse();
    assertThat(listSkippedOffsets(conversion)).isEqualTo(listStoredOffsets(source));
  }

  @ParameterizedTest
  @ValueSource(strings = {"keyed", "unkeyed"})
  void replayAfterADeletionFailsUnlessItSkipsAllThatMayBeStored(String source) {
    assertThat(replayRecords(source, 120, /* isUnverified= */ false).hasMismatch()).isTrue();

    CountedConversion conversion = replayRecords(source, 120, /* isUnverified= */ true);

    assertThat(conversion.getPosition().offset().offset())
        .as("the deletion must still be noticed")
        .isEqualTo(100);
    assertThat(listSkippedOffsets(conversion))
        .containsAll(listStoredOffsets(source).stream().filter(offset -> offset >= 120).toList())
        .allMatch(offset -> offset < 400);
  }

  private CountedConversion replayRecords(String source, int firstOffset, boolean isUnverified) {
    CountedConversion conversion = createConversion(source, firstOffset > 100);
    for (int offset = firstOffset; offset < 1_000; offset++) {
      conversion.addRecord(
          new ConsumerRecord<>("", 0, offset, "", ("w" + offset).getBytes(UTF_8)), isUnverified);
    }
    return conversion;
  }

  private CountedConversion createConversion(String source, boolean hasGap) {
    SourcePosition start = SourcePosition.decode(fixture.getProperty(source + ".position"));
    assertThat(start.isCounted()).isTrue();
    List<InheritedPositions.Counted> stored =
        ResumeToken.decode(fixture.getProperty(source + ".stored")).positions().entrySet().stream()
            .map(
                entry ->
                    new InheritedPositions.Counted(
                        entry.getKey().groupId(), entry.getKey().partition(), 3, entry.getValue()))
            .toList();
    CountedRepeat repeat =
        new CountedRepeat(
            source.equals("keyed") ? SourceKeyRule.ofField(',', 0) : SourceKeyRule.NONE,
            start.token(),
            new CountedOverlap(start.token().jobId(), stored, start.token().positions()));
    return new CountedConversion(start, repeat, Set.of(), hasGap);
  }

  private List<Long> listStoredOffsets(String source) {
    return Stream.of(fixture.getProperty(source + ".offsets").split(","))
        .map(Long::valueOf)
        .toList();
  }

  private static List<Long> listSkippedOffsets(CountedConversion conversion) {
    return LongStream.concat(
            LongStream.range(100, conversion.getPosition().offset().offset()),
            conversion.listStoredEntries().stream().mapToLong(Entry::offset))
        .boxed()
        .toList();
  }
}
