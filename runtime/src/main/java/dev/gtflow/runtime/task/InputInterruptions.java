package dev.gtflow.runtime.task;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.runtime.state.IdleTimerColumn;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.TaskMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The intervals of cluster time in which input may have been unable to reach a task, which idle
 * timers do not count. Time counts only once a poll has shown it to be uninterrupted, so all time
 * after the last checkpointed poll of an earlier epoch is an interruption.
 */
final class InputInterruptions {
  private static final int MAX_INTERVAL_COUNT = 64;

  /** The time between polls, and between checkpoints of their result. */
  private static final long POLL_INTERVAL_MILLIS = 10_000;

  /** The end of the stored interval that begins where the polls end. */
  private static final long OPEN_END = Long.MAX_VALUE;

  /** Names its task, so that no other imported log can delete it. */
  private record Interval(String taskName, long startMillis, long endMillis) {}

  private static final Codec<Interval> INTERVAL_CODEC = Codecs.ofRecord(Interval.class);

  /** A repartitioning gives the union of the old tasks' intervals. */
  private final TaskMap<Interval> storedIntervals;

  private final KeyedStore store;
  private final String taskName;
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();
  private long polledUntilMillis;
  private long lastPollMillis;
  private long storedUntilMillis;
  private boolean hasStoredEntries;

  InputInterruptions(KeyedStore store, String taskName) {
    this.taskName = taskName;
    this.store = store;
    storedIntervals = store.getInternalColumns().getTaskMap("#interruptions", INTERVAL_CODEC);
  }

  void finishRestore() {
    polledUntilMillis = OPEN_END;
    for (Interval interval : storedIntervals.listKeys()) {
      if (interval.endMillis == OPEN_END) {
        polledUntilMillis = Math.min(polledUntilMillis, interval.startMillis);
      } else {
        addInterval(interval.startMillis, interval.endMillis);
      }
    }
    hasStoredEntries = polledUntilMillis != OPEN_END;
    if (!hasStoredEntries) {
      // Nothing is known about the past, so any restored timer gets a whole timeout.
      polledUntilMillis = 0;
    }
  }

  /** Forgets the past if no timer depends on it. Must precede the processing of input. */
  void resetIfUnused(long nowMillis) {
    if (!hasTimers()) {
      endsByStart.clear();
      polledUntilMillis = nowMillis;
      if (hasStoredEntries) {
        writeIntervals(List.of());
      }
    }
  }

  /** Returns when {@link #tryBeginPoll} succeeds next, or {@link Long#MAX_VALUE}. */
  long getNextPollMillis() {
    return hasTimers() ? lastPollMillis + POLL_INTERVAL_MILLIS : Long.MAX_VALUE;
  }

  boolean tryBeginPoll(long nowMillis) {
    boolean isDue = hasTimers() && Math.abs(nowMillis - lastPollMillis) >= POLL_INTERVAL_MILLIS;
    if (isDue) {
      lastPollMillis = nowMillis;
    }
    return isDue;
  }

  /**
   * Records that nothing interrupted the input after {@code startMillis} until {@code endMillis}.
   */
  void recordPoll(long startMillis, long endMillis, long nowMillis) {
    // The cluster's time may have stepped back.
    polledUntilMillis = Math.min(polledUntilMillis, nowMillis);
    if (startMillis > polledUntilMillis) {
      addInterval(polledUntilMillis, startMillis);
    }
    polledUntilMillis = Math.max(polledUntilMillis, Math.max(startMillis, endMillis));
  }

  /** Must not be called within an invocation, since it selects a key. */
  void storeIfDue() {
    if (!hasTimers()
        || (hasStoredEntries
            && Math.abs(polledUntilMillis - storedUntilMillis) < POLL_INTERVAL_MILLIS / 2)) {
      return;
    }
    compactIntervals();

    List<Interval> intervals = new ArrayList<>();
    endsByStart.forEach((start, end) -> intervals.add(new Interval(taskName, start, end)));
    intervals.add(new Interval(taskName, polledUntilMillis, OPEN_END));
    writeIntervals(intervals);
    storedUntilMillis = polledUntilMillis;
  }

  /**
   * Returns when {@code timeoutMillis} without interruption have passed since a timer's restart.
   */
  long postponeDeadline(long deadlineMillis, long timeoutMillis) {
    long restartMillis = deadlineMillis - timeoutMillis;
    long postponedMillis = deadlineMillis;
    for (Map.Entry<Long, Long> interval : endsByStart.entrySet()) {
      if (interval.getValue() > restartMillis && interval.getKey() < postponedMillis) {
        long lengthMillis = interval.getValue() - Math.max(interval.getKey(), restartMillis);
        postponedMillis += Math.min(lengthMillis, Long.MAX_VALUE - postponedMillis);
      }
    }
    return postponedMillis;
  }

  private boolean hasTimers() {
    for (IdleTimerColumn timers : store.getIdleTimers()) {
      if (timers.getNextDeadline() != Long.MAX_VALUE) {
        return true;
      }
    }
    return false;
  }

  private void addInterval(long startMillis, long endMillis) {
    Map.Entry<Long, Long> previous = endsByStart.floorEntry(startMillis);
    long unionStart =
        previous != null && previous.getValue() >= startMillis ? previous.getKey() : startMillis;
    Map<Long, Long> overlapping = endsByStart.subMap(unionStart, true, endMillis, true);
    long unionEnd = overlapping.values().stream().reduce(endMillis, Math::max);
    overlapping.clear();
    endsByStart.put(unionStart, unionEnd);
  }

  /** Drops what precedes all timers. Joining an interval to the next can only delay a timer. */
  private void compactIntervals() {
    if (endsByStart.isEmpty()) {
      return;
    }
    long firstRestartMillis =
        store.getIdleTimers().stream()
            .mapToLong(timers -> timers.getNextDeadline() - timers.getTimeoutMillis())
            .min()
            .orElseThrow();
    endsByStart.values().removeIf(endMillis -> endMillis <= firstRestartMillis);
    while (endsByStart.size() > MAX_INTERVAL_COUNT) {
      Map.Entry<Long, Long> shortest =
          Collections.min(
              endsByStart.headMap(endsByStart.lastKey()).entrySet(),
              Comparator.comparingLong(interval -> interval.getValue() - interval.getKey()));
      long lengthMillis = shortest.getValue() - shortest.getKey();
      long nextStartMillis = Objects.requireNonNull(endsByStart.higherKey(shortest.getKey()));
      endsByStart.remove(shortest.getKey());
      addInterval(nextStartMillis - lengthMillis, nextStartMillis);
    }
  }

  private void writeIntervals(List<Interval> intervals) {
    storedIntervals.replaceKeys(intervals);
    hasStoredEntries = !intervals.isEmpty();
  }
}
