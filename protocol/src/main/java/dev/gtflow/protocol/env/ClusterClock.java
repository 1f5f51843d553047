package dev.gtflow.protocol.env;

/** The time that all nodes share, which no minority of wrong clocks can change. Thread-safe. */
@FunctionalInterface
public interface ClusterClock {
  /** Wall clocks that differ by at most this much count as correct. */
  long MAX_CLOCK_ERROR_MILLIS = 5_000;

  /** Returns the time of day. It steps when the wall clocks of a majority of the servers do. */
  long getTimeMillis();

  /**
   * Returns the time by which stored records age. It begins at the time of day, but follows no step
   * of any wall clock, and omits most of a long outage.
   */
  default long getSteadyMillis() {
    return getTimeMillis();
  }

  /** Returns the time of day minus the steady time, which a step changes. */
  default long getOffsetMillis() {
    return 0;
  }

  /**
   * Returns what to add to {@link EventLoop#nowNanos} for a time on which all nodes agree within
   * about a network delay, and which is near the servers' wall clocks. Ticks are aligned on it.
   */
  default long getTickOffsetNanos() {
    return 0;
  }

  /**
   * Returns whether the time was chosen among clocks that disagreed, and no majority has confirmed
   * it since. It may then be that of one wrong clock.
   */
  default boolean isProvisional() {
    return false;
  }

  /** Returns by how much a provisional time of day may be behind the correct one; otherwise 0. */
  default long getMaxLagMillis() {
    return 0;
  }
}
