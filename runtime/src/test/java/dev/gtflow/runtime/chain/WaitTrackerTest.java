package dev.gtflow.runtime.chain;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class WaitTrackerTest {
  @Test
  void followsTheArrivalOfTheOldestItemOfAQueueThatNeverEmpties() {
    WaitTracker tracker = new WaitTracker();
    // One item arrives each millisecond, and one leaves every two.
    for (long millis = 0; millis < 100_000; millis++) {
      long nowNanos = MILLISECONDS.toNanos(millis);
      long expectedMillis = millis - millis / 2;
      long waitStartNanos = tracker.updateWait(millis / 2, millis, nowNanos);
      assertThat(WaitTracker.computeWaitMillis(waitStartNanos, nowNanos))
          .isBetween(expectedMillis, expectedMillis + 50 + expectedMillis / 16);
    }
    assertThat(tracker.updateWait(100_000, 99_999, 0)).isEqualTo(WaitTracker.NO_WAIT);
  }
}
