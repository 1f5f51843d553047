package dev.gtflow.runtime.monitor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.protocol.env.ThreadSample;
import org.junit.jupiter.api.Test;

class TimeAccountTest {
  private static final long PERIOD_NANOS = 500_000_000;

  private final TimeAccount account = new TimeAccount(0);

  /** Repeats a period that starts with {@code wait} and ends with work. Shares are in percent. */
  private TimeShares runPeriods(
      Activity wait, int workPercent, int cpuPercent, int pausePercent, boolean isBlocked) {
    for (int index = 0; index < 100; index++) {
      long endNanos = (index + 1) * PERIOD_NANOS;
      account.setActivity(wait, endNanos - PERIOD_NANOS);
      account.setActivity(Activity.COMPUTE, endNanos - PERIOD_NANOS * workPercent / 100);
      account.takeSample(
          endNanos,
          new ThreadSample(endNanos * cpuPercent / 100, isBlocked),
          endNanos * pausePercent / 100);
    }
    return account.getShares();
  }

  @Test
  void dividesTimeBetweenWorkAndItsWait() {
    assertThat(runPeriods(Activity.BACKPRESSURE, 30, 30, 0, false))
        .isEqualTo(new TimeShares(300, 0, 0, 0, 0, 700, 0, 0));
    assertThat(account.getTotalSeconds(Activity.COMPUTE)).isCloseTo(15, within(1e-6));
  }

  @Test
  void blockingCallIsNotComputing() {
    assertThat(runPeriods(Activity.IDLE, 100, 5, 0, true))
        .isEqualTo(new TimeShares(50, 950, 0, 0, 0, 0, 0, 0));
  }

  @Test
  void waitForACoreIsComputing() {
    assertThat(runPeriods(Activity.IDLE, 100, 40, 0, false).compute()).isEqualTo(1000);
    assertThat(account.getCpuPermille()).isEqualTo(400);
    assertThat(account.getCoreWaitPermille()).isEqualTo(600);
  }

  @Test
  void collectorPausesAreTakenFromWorkFirstAndThenFromWaits() {
    assertThat(runPeriods(Activity.COMMIT, 60, 20, 70, false))
        .isEqualTo(new TimeShares(200, 0, 0, 0, 100, 0, 700, 0));
  }

  @Test
  void blockingReadIsAWaitForStateThatOccupiesTheThread() {
    account.setActivity(Activity.STATE, /* isThreadBusy= */ true, 0);
    account.takeSample(PERIOD_NANOS, new ThreadSample(0, true), 0);
    assertThat(account.getShares().state()).isEqualTo(1000);
    assertThat(account.getBusyNanos(PERIOD_NANOS)).isEqualTo(PERIOD_NANOS);
  }
}
