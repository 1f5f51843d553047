package dev.gtflow.runtime.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.runtime.state.memory.StateMemory;
import org.junit.jupiter.api.Test;

class StateMemoryTest {

  @Test
  void aJobWithinItsShareContinuesUntilTheOverdraftIsUsed() {
    StateMemory large = new StateMemory(1000).forJob("large");
    StateMemory small = large.forJob("small");
    large.addBytes(900);
    assertThat(large.isShareExhausted()).isFalse();

    small.addBytes(350);
    assertThat(large.isShareExhausted()).isTrue();
    assertThat(small.isShareExhausted()).isFalse();

    small.addBytes(1);
    assertThat(small.isShareExhausted()).isTrue();
    assertThat(small.describeLimit()).contains("job \"large\" has 900 of them");
  }
}
