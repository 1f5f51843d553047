package dev.gtflow.api.codec;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.api.internal.graph.SourceKeyRule;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionerTest {
  @ParameterizedTest
  @ValueSource(strings = {"T%06d", "%d", "customer-with-a-long-prefix-%d"})
  void spreadsSequentialKeysEvenly(String keyFormat) {
    int[] keyCounts = new int[12];
    for (int index = 0; index < 60_000; index++) {
      keyCounts[computePartition(keyFormat.formatted(index), keyCounts.length)]++;
    }
    assertThat(IntStream.of(keyCounts))
        .allSatisfy(count -> assertThat(count).isBetween(4700, 5300));
  }

  @Test
  void keepsTheStoredMapping() {
    assertThat(
            Stream.of("", "T000123", "a-key-of-more-than-16-bytes")
                .map(key -> computePartition(key, 4096)))
        .containsExactly(0, 1545, 2626);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "T1,x|0|T1",
        "'  T1 ,x'|0|T1",
        "T1|0|T1",
        "'a, b c ,d'|1|b c",
        "a|1|''",
        "'   '|0|''"
      })
  void partitionsALineLikeItsTrimmedKeyField(String line, int fieldIndex, String expectedKey) {
    byte[] bytes = ("x," + line + "y,z").getBytes(UTF_8);
    assertThat(
            SourceKeyRule.ofField(',', fieldIndex).computePartition(bytes, 2, line.length(), 4096))
        .isEqualTo(computePartition(expectedKey, 4096));
  }

  private static int computePartition(String key, int partitionCount) {
    byte[] bytes = Codecs.STRING.encode(key);
    return Partitioner.computePartition(bytes, 0, bytes.length, partitionCount);
  }
}
