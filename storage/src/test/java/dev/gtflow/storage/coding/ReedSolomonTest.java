package dev.gtflow.storage.coding;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.gtflow.protocol.wire.Bytes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReedSolomonTest {
  private final Random random = new Random(1);

  @ParameterizedTest
  @CsvSource({
    "1,1", "1,3", "2,2", "2,5", "4,9", "12,25", "16,64", "29,64", "8,256", "9,257", "10,726"
  })
  void decodesFromAnyDataShardCountOfShards(int dataShardCount, int shardCount) {
    ReedSolomon code = new ReedSolomon(dataShardCount, shardCount);
    List<Integer> indexes = new ArrayList<>(IntStream.range(0, shardCount).boxed().toList());
    for (int trial = 0; trial < 100; trial++) {
      Bytes entry = createEntry(trial < 40 ? trial : random.nextInt(5000 * dataShardCount));
      List<Bytes> shards = code.encodeEntry(entry);
      Collections.shuffle(indexes, random);
      NavigableMap<Integer, Bytes> survivors = new TreeMap<>();
      indexes.subList(0, dataShardCount).forEach(index -> survivors.put(index, shards.get(index)));

      assertThat(code.decodeEntry(survivors, entry.length())).isEqualTo(entry);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,5", "4,9", "16,64"})
  void matchesAScalarReference(int dataShardCount, int shardCount) {
    List<Bytes> shards =
        new ReedSolomon(dataShardCount, shardCount)
            .encodeEntry(createEntry(2100 * dataShardCount + 3));

    for (int row = dataShardCount; row < shardCount; row++) {
      byte[] expected = new byte[shards.get(0).length()];
      for (int column = 0; column < dataShardCount; column++) {
        int coefficient =
            divideScalars(
                multiplyScalars(row, dataShardCount ^ column),
                multiplyScalars(row ^ column, dataShardCount));
        byte[] data = shards.get(column).toArray();
        for (int index = 0; index < data.length; index++) {
          expected[index] ^= (byte) multiplyScalars(coefficient, data[index] & 0xff);
        }
      }
      assertThat(shards.get(row)).isEqualTo(Bytes.wrap(expected));
    }
  }

  @Test
  void decodesFromShardsThatRepeatTheFewestRows() {
    ReedSolomon code = new ReedSolomon(182, 726);
    Bytes entry = createEntry(100_000);
    List<Bytes> shards = code.encodeEntry(entry);
    NavigableMap<Integer, Bytes> survivors = new TreeMap<>();
    IntStream.range(0, 182)
        .map(rank -> 100 + rank / 3 + rank % 3 * 256)
        .forEach(index -> survivors.put(index, shards.get(index)));

    assertThat(code.decodeEntry(survivors, entry.length())).isEqualTo(entry);
  }

  @Test
  void refusesTooFewShards() {
    assertThatThrownBy(
            () -> new ReedSolomon(2, 5).decodeEntry(new TreeMap<>(Map.of(3, createEntry(8))), 16))
        .hasMessage("decoding needs 2 shards, got [3]");
  }

  private Bytes createEntry(int length) {
    byte[] array = new byte[length + 10];
    random.nextBytes(array);
    return new Bytes(array, 3, length);
  }

  private static int multiplyScalars(int left, int right) {
    int product = 0;
    for (int bit = 7; bit >= 0; bit--) {
      product = (product << 1) ^ ((product >> 7) * 0x11d) ^ (((right >> bit) & 1) * left);
    }
    return product;
  }

  private static int divideScalars(int dividend, int divisor) {
    return IntStream.range(0, 256)
        .filter(quotient -> multiplyScalars(quotient, divisor) == dividend)
        .findFirst()
        .orElseThrow();
  }
}
