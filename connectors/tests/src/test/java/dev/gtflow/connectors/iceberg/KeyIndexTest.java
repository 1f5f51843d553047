package dev.gtflow.connectors.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.apache.avro.util.Utf8;
import org.junit.jupiter.api.Test;

class KeyIndexTest {
  @Test
  void numbersKeysLikeAMap() {
    Random random = new Random(1);
    KeyIndex index = new KeyIndex();
    Map<Object, Integer> expected = new HashMap<>();
    for (int count = 0; count < 50_000; count++) {
      // Keys of zeros differ only in their length, and the others in one byte.
      byte[] bytes = new byte[random.nextInt(20)];
      if (bytes.length > 0) {
        bytes[random.nextInt(bytes.length)] = (byte) (random.nextInt(8) * 32);
      }
      Object key =
          count % 100 == 0
              ? null
              : random.nextBoolean() ? new Utf8(bytes) : (Object) random.nextLong(-500, 500);
      int newNumber = expected.size();

      assertThat(index.findOrAddKey(key, newNumber))
          .isEqualTo(expected.computeIfAbsent(key, unused -> newNumber));
    }
  }
}
