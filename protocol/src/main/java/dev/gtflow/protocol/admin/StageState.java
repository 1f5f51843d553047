package dev.gtflow.protocol.admin;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The keyed state of a stage. Fused stages share their keys, and so all figures but {@code
 * storedBytes}. The four counts of accesses and reads lose half of their weight every 10 s.
 *
 * @param storedBytes an estimate of its part of one copy of the runs
 * @param memoryBytes the keys in memory, which are a cache of the runs and the latest changes
 * @param debtBytes the runs that are overdue for a merge
 * @param missCount the accesses that looked their key up in the runs
 * @param readCount the waits for stored pages, which took {@code readNanos} together
 */
public record StageState(
    String stage,
    long storedBytes,
    long memoryBytes,
    long debtBytes,
    long accessCount,
    long missCount,
    long readCount,
    long readNanos) {

  /** Adds up the figures of each stage's tasks. */
  public static List<StageState> sumStates(Stream<StageState> states) {
    Map<String, StageState> sums = new LinkedHashMap<>();
    states.forEach(state -> sums.merge(state.stage, state, StageState::addState));
    return List.copyOf(sums.values());
  }

  /** Returns the fraction of the accesses that found their key in memory, or 1 without any. */
  public double computeHitRate() {
    return missCount == 0 ? 1 : 1 - (double) missCount / Math.max(missCount, accessCount);
  }

  private StageState addState(StageState other) {
    return new StageState(
        stage,
        storedBytes + other.storedBytes,
        memoryBytes + other.memoryBytes,
        debtBytes + other.debtBytes,
        accessCount + other.accessCount,
        missCount + other.missCount,
        readCount + other.readCount,
        readNanos + other.readNanos);
  }
}
