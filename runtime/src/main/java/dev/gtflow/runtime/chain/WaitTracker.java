package dev.gtflow.runtime.chain;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.TimeUnit;

/**
 * Finds since when the oldest item of a queue waits, from ascending positions instead of a time for
 * each item. The result is early by at most 50 ms or a 16th of the wait.
 */
public final class WaitTracker {
  /** The start of the wait if nothing waits. */
  public static final long NO_WAIT = Long.MAX_VALUE;

  private static final long MIN_RESOLUTION_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final int RESOLUTION_DIVISOR = 16;

  private static final class Arrival {
    final long timeNanos;
    long lastPosition;

    Arrival(long timeNanos) {
      this.timeNanos = timeNanos;
    }
  }

  private final Deque<Arrival> arrivals = new ArrayDeque<>();

  /** Returns the milliseconds since {@code waitStartNanos}, or 0 for {@link #NO_WAIT}. */
  public static long computeWaitMillis(long waitStartNanos, long nowNanos) {
    return waitStartNanos > nowNanos ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - waitStartNanos);
  }

  /**
   * States that the items from {@code firstPosition} through {@code lastPosition} wait, and returns
   * when the first of them arrived.
   */
  public long updateWait(long firstPosition, long lastPosition, long nowNanos) {
    if (firstPosition > lastPosition) {
      arrivals.clear();
      return NO_WAIT;
    }
    while (!arrivals.isEmpty() && arrivals.getFirst().lastPosition < firstPosition) {
      arrivals.removeFirst();
    }
    if (arrivals.isEmpty()
        || (lastPosition > arrivals.getLast().lastPosition && isLastArrivalOld(nowNanos))) {
      arrivals.add(new Arrival(nowNanos));
    }
    arrivals.getLast().lastPosition = lastPosition;
    return arrivals.getFirst().timeNanos;
  }

  private boolean isLastArrivalOld(long nowNanos) {
    long waitNanos = nowNanos - arrivals.getFirst().timeNanos;
    return nowNanos - arrivals.getLast().timeNanos
        >= Math.max(MIN_RESOLUTION_NANOS, waitNanos / RESOLUTION_DIVISOR);
  }
}
