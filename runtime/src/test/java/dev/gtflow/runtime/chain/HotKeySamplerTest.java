package dev.gtflow.runtime.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HotKeySamplerTest {
  private final HotKeySampler sampler = new HotKeySampler();

  @Test
  void namesHotKeysOnlyWhileTheyAreHot() {
    recordKeys(index -> index % 2 == 0 ? "first\n" : index % 4 == 1 ? "second" : "key" + index);
    assertThat(sampler.listHotKeys())
        .satisfiesExactly(
            key -> assertThat(key.key() + key.percent()).matches("first\\?[45]\\d"),
            key -> assertThat(key.key()).isEqualTo("second"));

    recordKeys(index -> "key" + index % 1000);
    assertThat(sampler.listHotKeys()).isEmpty();
  }

  private void recordKeys(IntFunction<String> keyFactory) {
    for (int start = 0; start < 200_000; start += 16) {
      sampler.recordBatch(IntStream.range(start, start + 16).mapToObj(keyFactory).toArray());
    }
  }
}
