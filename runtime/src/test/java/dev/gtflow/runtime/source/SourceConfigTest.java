package dev.gtflow.runtime.source;

import static org.assertj.core.api.Assertions.assertThat;

import dev.gtflow.runtime.spec.TaskSettings;
import org.junit.jupiter.api.Test;

class SourceSettingsTest {
  @Test
  void scalesTheQueueWithTheHeapWithinItsBounds() {
    assertThat(computeQueueBytes(192L << 20)).isEqualTo(8 << 20);
    assertThat(computeQueueBytes(1536L << 20)).isEqualTo(16 << 20);
    assertThat(computeQueueBytes(4L << 40)).isEqualTo(32 << 20);
  }

  private static int computeQueueBytes(long heapBytes) {
    return SourceSettings.scaleToWakeUps(TaskSettings.DEFAULT.limitToHeap(heapBytes).wakeUpBytes())
        .queueBytes();
  }
}
