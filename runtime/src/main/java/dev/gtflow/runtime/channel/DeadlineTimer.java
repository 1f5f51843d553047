package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;

/** A timer that runs one action at the earliest requested time, and costs nothing while unset. */
final class DeadlineTimer {
  static final long NEVER = Long.MAX_VALUE;

  private final EventLoop loop;
  private final Runnable action;
  private long deadlineNanos = NEVER;
  private Cancellable scheduled = Cancellable.NONE;

  DeadlineTimer(EventLoop loop, Runnable action) {
    this.loop = loop;
    this.action = action;
  }

  void scheduleAfter(long delayNanos) {
    scheduleAt(loop.nowNanos() + delayNanos);
  }

  /**
   * Schedules at the next multiple of {@code intervalNanos} of the clock plus {@code offsetNanos}.
   */
  void scheduleAligned(long intervalNanos, long offsetNanos) {
    long nowNanos = loop.nowNanos();
    scheduleAt(nowNanos + intervalNanos - Math.floorMod(nowNanos + offsetNanos, intervalNanos));
  }

  void scheduleAt(long newDeadlineNanos) {
    if (newDeadlineNanos < deadlineNanos) {
      deadlineNanos = newDeadlineNanos;
      scheduled.cancel();
      scheduled = loop.schedule(Math.max(0, newDeadlineNanos - loop.nowNanos()), this::runAction);
    }
  }

  private void runAction() {
    deadlineNanos = NEVER;
    action.run();
  }
}
