package dev.gtflow.server.scaling;

import java.time.Duration;

/**
 * The thresholds of {@link RangePolicy}. Loads are in thousandths of a thread's time.
 *
 * @param sampleInterval the time between two measurements
 * @param warmUp after a task's start, in which it compiles code and catches up
 * @param splitDelay for which a range must be busy
 * @param mergeDelay for which two neighbors must be light, unless merges had to be undone
 * @param minSplitPermille from this load, a range is split to even the nodes' loads
 * @param maxSplitPermille from this load, any range is busy
 * @param maxRangeBytes a range with more stored state is large
 */
public record ScalingLimits(
    Duration sampleInterval,
    Duration warmUp,
    Duration splitDelay,
    Duration mergeDelay,
    int minSplitPermille,
    int maxSplitPermille,
    long maxRangeBytes) {
  public static final ScalingLimits DEFAULT =
      new ScalingLimits(
          Duration.ofSeconds(2),
          Duration.ofSeconds(6),
          Duration.ofSeconds(6),
          Duration.ofMinutes(5),
          50,
          600,
          32L << 30);

  /** Returns the load up to which two ranges are idle. It must double to split their child. */
  int getIdlePermille() {
    return minSplitPermille / 2;
  }

  /** Returns the load up to which two ranges are light. It must double to make their child busy. */
  int getMaxMergedPermille() {
    return maxSplitPermille / 2;
  }

  long getMaxMergedBytes() {
    return maxRangeBytes / 4;
  }
}
