package dev.gtflow.server.admin;

import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class TaskLimitTest {
  @Test
  void smallHeapsLowerTheLimit() {
    List<Long> stateLimitsBytes = List.of(75L << 20, 75L << 20, Long.MAX_VALUE);
    assertThatNoException().isThrownBy(() -> TaskLimit.checkHeapSizes(stateLimitsBytes, 0, 1728));
    assertThatThrownBy(() -> TaskLimit.checkHeapSizes(stateLimitsBytes, 1, 1728))
        .hasMessageContaining("heap sizes is 1728");
    assertThatNoException().isThrownBy(() -> TaskLimit.checkHeapSizes(stateLimitsBytes, 2000, 0));
  }

  @Test
  void limitGrowsWithTheNodeCountUpToTheMetadataLimit() {
    assertThatNoException().isThrownBy(() -> TaskLimit.checkCounts(3, 304, 2000));
    assertThatThrownBy(() -> TaskLimit.checkCounts(3, 305, 2000))
        .hasMessageContaining("2305 tasks; the limit for 3 nodes is 2304");
    assertThatNoException().isThrownBy(() -> TaskLimit.checkCounts(1000, 0, 32_768));
    assertThatThrownBy(() -> TaskLimit.checkCounts(1000, 1, 32_768))
        .hasMessageContaining("the limit for 1000 nodes is 32768");
  }

  @Test
  void clusterAboveTheLimitAcceptsChangesThatAddNoTasks() {
    assertThatNoException().isThrownBy(() -> TaskLimit.checkCounts(3, 8196, 0));
    assertThatNoException().isThrownBy(() -> TaskLimit.checkCounts(3, 8196, -2));
  }
}
