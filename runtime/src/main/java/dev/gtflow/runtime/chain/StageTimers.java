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

  void addTimer(TimerColumn column, LongConsumer callback) {
    timers.add(new Entry<>(column, callback));
  }

  IdleTimerColumn addIdleTimer(IdleTimerColumn column, Runnable callback) {
    idleTimers.add(new Entry<>(column, deadline -> callback.run()));
    return column;
  }

  long getNextTimerMillis() {
    long earliest = Long.MAX_VALUE;
    for (Entry<TimerColumn> timer : timers) {
      earliest = Math.min(earliest, timer.queue().getNextDeadline());
    }
    return earliest;
  }

  long getNextIdleTimerMillis() {
    long earliest = Long.MAX_VALUE;
    for (Entry<IdleTimerColumn> timer : idleTimers) {
      earliest = Math.min(earliest, getPostponedDeadline(timer.queue()));
    }
    return earliest;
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
      if (timer.queue().hasDueKey(dueMillis) && getPostponedDeadline(timer.queue()) <= dueMillis) {
        earliest = timer;
        dueMillis = getPostponedDeadline(timer.queue()) - 1;
      }
    }
    return earliest != null
        && dueMillis < environment.requestIdleLimitMillis(earliest.queue().getTimeoutMillis())
        && earliest.tryFire(nowMillis);
  }

  private long getPostponedDeadline(IdleTimerColumn queue) {
    return environment.postponeIdleDeadline(queue.getNextDeadline(), queue.getTimeoutMillis());
  }
}
