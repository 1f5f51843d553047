package dev.gtflow.runtime.channel;

import java.util.concurrent.TimeUnit;

/**
 * How many times more unkeyed records a receiver on the sender's node gets than a remote one. The
 * weight rises slowly while that receiver keeps up, and is halved when it does not.
 */
final class LocalWeight {
  private static final long PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final int MAX_WEIGHT = 32;

  private int weight = 1;
  private long periodStartNanos;
  private long previouslyReleased;

  /** Returns the weight, given the link's released and acknowledged positions. */
  int updateWeight(long nowNanos, long released, long acknowledged) {
    if (previouslyReleased == 0 || nowNanos - periodStartNanos >= PERIOD_NANOS) {
      boolean isCurrent = previouslyReleased > 0 && acknowledged >= previouslyReleased;
      weight = isCurrent ? Math.min(weight + 1, MAX_WEIGHT) : Math.max(weight / 2, 1);
      periodStartNanos = nowNanos;
      previouslyReleased = released;
    }
    return weight;
  }
}
