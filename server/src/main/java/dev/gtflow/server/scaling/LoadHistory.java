package dev.gtflow.server.scaling;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * How long each range of a group has been busy or idle, and which merges were undone. Immutable.
 */
public final class LoadHistory {
  private static final long NEVER = Long.MIN_VALUE / 2;

  /** A split within this time after a merge shows that the load is periodic. */
  private static final long REVERSAL_MILLIS = TimeUnit.HOURS.toMillis(2);

  private static final long BACKOFF_EXPIRY_MILLIS = TimeUnit.DAYS.toMillis(1);
  private static final int BACKOFF_FACTOR = 4;
  private static final int MAX_DELAY_FACTOR = 64;

  public static final LoadHistory EMPTY = new LoadHistory(Map.of(), new Backoff(1, NEVER, NEVER));

  /**
   * The times since which conditions have held without a break.
   *
   * @param idleSinceMillis for the range together with its successor, {@code nextPartition}
   */
  private record Streaks(
      long epoch,
      long startMillis,
      long busySinceMillis,
      int nextPartition,
      long idleSinceMillis) {}

  private record Backoff(int delayFactor, long mergeMillis, long reversalMillis) {}

  private final Map<Integer, Streaks> streaksByPartition;
  private final Backoff backoff;

  private LoadHistory(Map<Integer, Streaks> streaksByPartition, Backoff backoff) {
    this.streaksByPartition = streaksByPartition;
    this.backoff = backoff;
  }

  /** Returns the history that ends with {@code load}. */
  public LoadHistory addLoad(GroupLoad load, ScalingLimits limits) {
    long now = load.timeMillis();
    int splitPermille = load.computeSplitPermille(limits);
    Map<Integer, Streaks> result = new HashMap<>();
    List<RangeLoad> ranges = load.ranges();
    for (int index = 0; index < ranges.size(); index++) {
      RangeLoad range = ranges.get(index);
      RangeLoad next = ranges.get(Math.min(index + 1, ranges.size() - 1));
      Streaks old = streaksByPartition.get(range.getPartition());
      if (old == null || old.epoch() != range.epoch()) {
        old = new Streaks(range.epoch(), now, now, next.getPartition(), now);
      }
      boolean isBusy =
          range.busyPermille() >= splitPermille
              && now - old.startMillis() > limits.warmUp().toMillis();
      boolean isIdle =
          next.getPartition() == old.nextPartition()
              && range.busyPermille() + next.busyPermille() <= limits.getMergePermille();
      result.put(
          range.getPartition(),
          new Streaks(
              range.epoch(),
              old.startMillis(),
              isBusy ? old.busySinceMillis() : now,
              next.getPartition(),
              isIdle ? old.idleSinceMillis() : now));
    }
    return new LoadHistory(result, backoff);
  }

  /** Returns the history after a measurement has failed, which ends every streak. */
  public LoadHistory addGap() {
    return new LoadHistory(Map.of(), backoff);
  }

  /** Returns the history after {@code decision} was carried out. */
  public LoadHistory addDecision(RangePolicy.Decision decision, long timeMillis) {
    int factor = getDelayFactor(timeMillis);
    if (decision.step().parents().size() > 1) {
      return new LoadHistory(
          streaksByPartition, new Backoff(factor, timeMillis, backoff.reversalMillis()));
    }
    return timeMillis - backoff.mergeMillis() > REVERSAL_MILLIS
        ? this
        : new LoadHistory(
            streaksByPartition,
            new Backoff(Math.min(MAX_DELAY_FACTOR, factor * BACKOFF_FACTOR), NEVER, timeMillis));
  }

  long getBusyMillis(RangeLoad range, long nowMillis) {
    Streaks streaks = streaksByPartition.get(range.getPartition());
    return streaks == null ? 0 : nowMillis - streaks.busySinceMillis();
  }

  /** Returns how long {@code range} and its successor have been idle together. */
  long getIdleMillis(RangeLoad range, long nowMillis) {
    Streaks streaks = streaksByPartition.get(range.getPartition());
    return streaks == null ? 0 : nowMillis - streaks.idleSinceMillis();
  }

  /** Returns the multiple of {@link ScalingLimits#mergeDelay} for which a merge waits. */
  int getDelayFactor(long nowMillis) {
    return nowMillis - backoff.reversalMillis() > BACKOFF_EXPIRY_MILLIS ? 1 : backoff.delayFactor();
  }
}
