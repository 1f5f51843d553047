package dev.gtflow.storage.journal;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class IndexRangesTest {
  @Test
  void agreesWithABitSet() {
    Random random = new Random(1);
    IndexRanges ranges = new IndexRanges();
    BitSet expected = new BitSet();
    for (int step = 0; step < 2000; step++) {
      int start = random.nextInt(40);
      int end = start + random.nextInt(8);
      boolean isAdded = random.nextBoolean();
      expected.set(start, end, isAdded);
      if (isAdded) {
        ranges.addRange(start, end);
      } else {
        ranges.removeRange(start, end);
      }
      long[] expectedBounds =
          IntStream.range(0, 50)
              .filter(index -> expected.get(index) != (index > 0 && expected.get(index - 1)))
              .asLongStream()
              .toArray();
      assertThat(ranges.toBounds()).isEqualTo(expectedBounds);
    }
  }
}
