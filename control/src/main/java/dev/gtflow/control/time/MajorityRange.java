package dev.gtflow.control.time;

import java.util.Collection;
import java.util.List;
import java.util.Optional;

/**
 * The times that no majority of the servers contradicts. A majority's clocks are at or after {@code
 * lowMillis}, and a majority's at or before {@code highMillis}, so a correct clock is among each.
 */
record MajorityRange(long lowMillis, long highMillis) {
  /** Returns empty unless a majority of {@code serverCount} has a value in {@code clockMillis}. */
  static Optional<MajorityRange> findRange(Collection<Long> clockMillis, int serverCount) {
    int majorityCount = serverCount / 2 + 1;
    List<Long> sorted = clockMillis.stream().sorted().toList();
    if (sorted.size() < majorityCount) {
      return Optional.empty();
    }
    return Optional.of(
        new MajorityRange(
            sorted.get(sorted.size() - majorityCount), sorted.get(majorityCount - 1)));
  }

  long getWidthMillis() {
    return highMillis - lowMillis;
  }

  long clampMillis(long millis) {
    return Math.max(lowMillis, Math.min(millis, highMillis));
  }
}
