package dev.gtflow.bench.check;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpectationQueueTest {
  @Test
  void keepsOrderWhenItGrowsWhileWrappedAround() {
    ExpectationQueue queue = new ExpectationQueue(2);
    int entryCount = 99;
    long addedCount = 0;
    for (long index = 0; index < entryCount; index++) {
      for (; addedCount < Math.min(entryCount, 3 * (index + 1)); addedCount++) {
        queue.addEntry(addedCount, new long[] {7, -addedCount});
      }
      assertThat(queue.getHeadTriggerNanos()).isEqualTo(index);
      assertThat(queue.tryRemoveHead(new long[] {7, -index - 1})).isFalse();
      assertThat(queue.tryRemoveHead(new long[] {7, -index})).isTrue();
    }
    assertThat(queue.isEmpty()).isTrue();
  }
}
