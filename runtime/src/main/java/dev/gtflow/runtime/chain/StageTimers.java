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

  /**
   * Returns the earliest deadline of any timer. It is exact if it is not after {@code nowMillis}.
   */
  long findEarliestDeadline(long nowMillis) {
    idleTimers.forEach(timer -> timer.queue().hasDueKey(nowMillis));
    return Math.min(getNextTimerMillis(), getNextIdleTimerMillis());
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

  /**
   * Fires the earliest idle timer if it is due and its input is complete. This stage's other timers
   * and an upstream timer at {@code upstreamMillis} go first, unless they are later.
   */
  boolean tryFireIdleTimer(long nowMillis, long upstreamMillis) {
    long otherMillis = Math.max(1, Math.min(upstreamMillis, getNextTimerMillis()));
    long dueMillis = Math.min(nowMillis, otherMillis - 1);
    Entry<IdleTimerColumn> earliest = null;
    for (Entry<IdleTimerColumn> timer : idleTimers) {
      if (timer.queue().hasDueKey(dueMillis)) {
        earliest = timer;
        dueMillis = timer.queue().getNextDeadline() - 1;
      }
    }
    return earliest != null
        && earliest.tryFire(
            environment.requestIdleLimitMillis(earliest.queue().getTimeoutMillis()));
  }

  private static long getNextDeadline(List<? extends Entry<?>> entries) {
    long earliest = Long.MAX_VALUE;
    for (Entry<?> entry : entries) {
      earliest = Math.min(earliest, entry.queue().getNextDeadline());
    }
    return earliest;
  }
}
