package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MINUTES;

/**
 * Decides when the next step of rebalancing is due. Its moves would prolong a recovery, so faults
 * postpone it. That has a deadline, because a large cluster may never be free of faults.
 */
final class RebalanceTimer {
  private static final long MAX_POSTPONEMENT_NANOS = MINUTES.toNanos(1);
  private static final long NO_DEADLINE = Long.MAX_VALUE;

  private long dueNanos;
  private long deadlineNanos = NO_DEADLINE;

  void postponeStep(long nowNanos, long delayNanos) {
    deadlineNanos = Math.min(deadlineNanos, nowNanos + MAX_POSTPONEMENT_NANOS);
    dueNanos = Math.min(deadlineNanos, Math.max(dueNanos, nowNanos + delayNanos));
  }

  /** Makes the next postponement set a new deadline. */
  void clearDeadline() {
    deadlineNanos = NO_DEADLINE;
  }

  boolean isStepDue(long nowNanos) {
    return nowNanos >= dueNanos;
  }
}
