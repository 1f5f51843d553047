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
  private static final int SMOOTHING_SAMPLE_COUNT = 8;
  private static final double FALLEN_LOAD_FACTOR = 0.7;

  public static final LoadHistory EMPTY =
      new LoadHistory(Map.of(), new Backoff(1, NEVER, NEVER), Demand.UNKNOWN);

  /**
   * The times since which conditions have held without a break.
   *
   * @param idleSinceMillis for the range together with its successor, {@code nextPartition}
   * @param lightSinceMillis likewise
   */
  private record Streaks(
      long epoch,
      long startMillis,
      long busySinceMillis,
      long surplusSinceMillis,
      int nextPartition,
      long idleSinceMillis,
      long lightSinceMillis) {}

  private record Backoff(int delayFactor, long mergeMillis, long reversalMillis) {}

  /** The group's smoothed load and the nodes' capacity, and their peaks since its last split. */
  private record Demand(
      double permille, long millicores, double peakPermille, long peakMillicores) {
    static final Demand UNKNOWN = new Demand(0, 0, Double.MAX_VALUE, Long.MAX_VALUE);

    Demand addLoad(GroupLoad load) {
      double sample = load.ranges().stream().mapToDouble(RangeLoad::busyPermille).sum();
      double smoothed =
          millicores == 0 ? sample : permille + (sample - permille) / SMOOTHING_SAMPLE_COUNT;
      long newMillicores = load.cluster().sumMillicores();
      return new Demand(
          smoothed,
          newMillicores,
          Math.max(peakPermille, smoothed),
          Math.max(peakMillicores, newMillicores));
    }
  }

  private final Map<Integer, Streaks> streaksByPartition;
  private final Demand demand;
  private final Backoff backoff;

  private LoadHistory(Map<Integer, Streaks> streaksByPartition, Backoff backoff, Demand demand) {
    this.demand = demand;
    this.streaksByPartition = streaksByPartition;
    this.backoff = backoff;
  }

  /** Returns the history that ends with {@code load}. */
  public LoadHistory addLoad(GroupLoad load, ScalingLimits limits) {
    long now = load.timeMillis();
    Map<Integer, Streaks> result = new HashMap<>();
    List<RangeLoad> ranges = load.ranges();
    for (int index = 0; index < ranges.size(); index++) {
      RangeLoad range = ranges.get(index);
      RangeLoad next = ranges.get(Math.min(index + 1, ranges.size() - 1));
      Streaks old = streaksByPartition.get(range.getPartition());
      if (old == null || old.epoch() != range.epoch()) {
        old = new Streaks(range.epoch(), now, now, now, next.getPartition(), now, now);
      }
      boolean isBusy =
          range.busyPermille() >= limits.maxSplitPermille()
              && now - old.startMillis() > limits.warmUp().toMillis();
      boolean isIdle =
          next.getPartition() == old.nextPartition()
              && range.busyPermille() + next.busyPermille() <= limits.getIdlePermille();
      boolean isLight =
          next.getPartition() == old.nextPartition()
              && range.busyPermille() + next.busyPermille() <= limits.getMaxMergedPermille();
      result.put(
          range.getPartition(),
          new Streaks(
              range.epoch(),
              old.startMillis(),
              isBusy ? old.busySinceMillis() : now,
              range.surplus().isPresent() ? old.surplusSinceMillis() : now,
              next.getPartition(),
              isIdle ? old.idleSinceMillis() : now,
              isLight ? old.lightSinceMillis() : now));
    }
    return new LoadHistory(result, backoff, demand.addLoad(load));
  }

  /** Returns the history after a measurement has failed, which ends every streak. */
  public LoadHistory addGap() {
    return new LoadHistory(Map.of(), backoff, demand);
  }

  /** Returns the history after {@code decision} was carried out. */
  public LoadHistory addDecision(RangePolicy.Decision decision, long timeMillis) {
    int factor = getDelayFactor(timeMillis);
    if (decision.step().parents().size() > 1) {
      return new LoadHistory(
          streaksByPartition, new Backoff(factor, timeMillis, backoff.reversalMillis()), demand);
    }
    return new LoadHistory(
        streaksByPartition,
        timeMillis - backoff.mergeMillis() > REVERSAL_MILLIS
            ? backoff
            : new Backoff(Math.min(MAX_DELAY_FACTOR, factor * BACKOFF_FACTOR), NEVER, timeMillis),
        new Demand(demand.permille(), demand.millicores(), demand.permille(), demand.millicores()));
  }

  /** Returns whether load or nodes have gone since the last split, whose cause may have too. */
  boolean hasDemandFallen() {
    return demand.permille() < FALLEN_LOAD_FACTOR * demand.peakPermille()
        || demand.millicores() < demand.peakMillicores();
  }

  long getBusyMillis(RangeLoad range, long nowMillis) {
    Streaks streaks = streaksByPartition.get(range.getPartition());
    return streaks == null ? 0 : nowMillis - streaks.busySinceMillis();
  }

  long getSurplusMillis(RangeLoad range, long nowMillis) {
    Streaks streaks = streaksByPartition.get(range.getPartition());
    return streaks == null ? 0 : nowMillis - streaks.surplusSinceMillis();
  }

  /** Returns how long {@code range} and its successor have been idle together. */
  long getIdleMillis(RangeLoad range, long nowMillis) {
    Streaks streaks = streaksByPartition.get(range.getPartition());
    return streaks == null ? 0 : nowMillis - streaks.idleSinceMillis();
  }

  /** Returns how long {@code range} and its successor have been light together. */
  long getLightMillis(RangeLoad range, long nowMillis) {
    Streaks streaks = streaksByPartition.get(range.getPartition());
    return streaks == null ? 0 : nowMillis - streaks.lightSinceMillis();
  }

  /** Returns the multiple of {@link ScalingLimits#mergeDelay} for which a merge waits. */
  int getDelayFactor(long nowMillis) {
    return nowMillis - backoff.reversalMillis() > BACKOFF_EXPIRY_MILLIS ? 1 : backoff.delayFactor();
  }
}
