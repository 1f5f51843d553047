package dev.gtflow.runtime.chain;

import dev.gtflow.runtime.state.IdleTimerColumn;
import dev.gtflow.runtime.state.TimerColumn;
import dev.gtflow.runtime.state.TimerQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/** The timers of one keyed stage, and the callbacks that they invoke. */
final class StageTimers {
  private record Entry<Q extends TimerQueue>(Q queue, LongConsumer callback) {
    boolean tryFire(long limitMillis) {
      long deadline = queue.getNextDeadline();
      boolean isDue = queue.trySelectDueKey(limitMillis);
      if (isDue) {
        callback.accept(deadline);
      }
      return isDue;
    }
  }

  private final ChainEnvironment environment;
  private final List<Entry<TimerColumn>> timers = new ArrayList<>();
  private final List<Entry<IdleTimerColumn>> idleTimers = new ArrayList<>();

  StageTimers(ChainEnvironment environment) {
    this.environment = environment;
  }

  TimerColumn addTimer(TimerColumn column, LongConsumer callback) {
    timers.add(new Entry<>(column, callback));
    return column;
  }

  IdleTimerColumn addIdleTimer(IdleTimerColumn column, Runnable callback) {
    idleTimers.add(new Entry<>(column, deadline -> callback.run()));
    return column;
  }

  long getNextTimerMillis() {
    return getNextDeadline(timers);
  }

  long getNextIdleTimerMillis() {
    return getNextDeadline(idleTimers);
  }

  /** Fires the earliest timer if it is due. */
  boolean tryFireTimer(long nowMillis) {
    long limitMillis = Math.min(nowMillis, getNextTimerMillis());
    for (Entry<TimerColumn> timer : timers) {
      if (timer.tryFire(limitMillis)) {
        return true;
      }
    }
    return false;
  }

  /** Fires an idle timer that is due and whose input is complete. Other timers go first. */
  boolean tryFireIdleTimer(long nowMillis) {
    long dueMillis = Math.min(nowMillis, Math.max(1, getNextTimerMillis()) - 1);
    for (Entry<IdleTimerColumn> timer : idleTimers) {
      if (timer.queue().hasDueKey(dueMillis)) {
        long limitMillis = environment.requestIdleLimitMillis(timer.queue().getTimeoutMillis());
        if (timer.tryFire(Math.min(dueMillis, limitMillis))) {
          return true;
        }
      }
    }
    return false;
  }

  private static long getNextDeadline(List<? extends Entry<?>> entries) {
    long earliest = Long.MAX_VALUE;
    for (Entry<?> entry : entries) {
      earliest = Math.min(earliest, entry.queue().getNextDeadline());
    }
    return earliest;
  }
}
