package dev.gtflow.protocol.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CongestionDetectorTest {
  private final CongestionDetector detector = new CongestionDetector();

  @Test
  void slowFrameIsCongestionUntilThePeerFallsSilent() {
    detector.recordRead(0, /* isFrameComplete= */ true);
    detector.recordRead(MILLISECONDS.toNanos(500), /* isFrameComplete= */ false);
    assertThat(detector.isCongested(MILLISECONDS.toNanos(500), 0)).isFalse();
    assertThat(detector.isCongested(MILLISECONDS.toNanos(500), 1 << 20)).isTrue();

    detector.recordRead(MILLISECONDS.toNanos(600), /* isFrameComplete= */ false);

    assertThat(detector.isCongested(MILLISECONDS.toNanos(700), 0)).isTrue();
    assertThat(detector.isCongested(MILLISECONDS.toNanos(2100), 1 << 20)).isFalse();
  }
}
