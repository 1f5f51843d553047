package dev.gtflow.runtime.monitor;

import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.admin.TimeShares;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;

/**
 * The stage and the cause that keep one task from taking more input or from emitting its results.
 * Backpressure is no such cause, since it is the effect of another task's limit.
 *
 * @param permille the share of the task's time that the cause takes
 */
public record TaskBottleneck(String stage, Cause cause, int permille) {
  /** An {@link Activity} of the same name, or a cause for which the task is idle. */
  public enum Cause {
    COMPUTE,
    BLOCKED,
    STATE,
    CALL,
    COMMIT,
    COLLECTOR,
    MARKS,
    NETWORK;

    public String getLabel() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  /** A task that is this occupied is limited, even if flow control keeps its lag low. */
  public static final int SATURATED_PERMILLE = 900;

  private static final int LAGGING_PERMILLE = 500;
  private static final long MIN_LAG_MILLIS = 1_000;

  /**
   * From this share on, state or the collector is the cause although another share is larger.
   * Loading keys also costs evictions and garbage, and pauses also prolong commits.
   */
  private static final int DISPLACING_PERMILLE = 300;

  private static final long MIN_MARK_WAIT_MILLIS = 20_000;
  private static final List<Cause> TIMED_CAUSES =
      List.of(Cause.COMPUTE, Cause.BLOCKED, Cause.STATE, Cause.CALL, Cause.COMMIT, Cause.COLLECTOR);

  public static Optional<TaskBottleneck> findBottleneck(TaskStatus status) {
    if (!status.isResponsive() || status.stageLoads().isEmpty()) {
      return Optional.empty();
    }
    TimeShares time = status.time();
    // With a latency target, a commit is nearly always in flight, so only lag shows a slow one.
    boolean isLimited =
        time.computeOccupiedPermille() >= SATURATED_PERMILLE
            || (status.computeTotalLagMillis() >= MIN_LAG_MILLIS
                && time.computeOccupiedPermille() + time.commit() >= LAGGING_PERMILLE);
    if (!isLimited) {
      return status.stageLoads().stream()
          .filter(load -> load.markWaitMillis() >= MIN_MARK_WAIT_MILLIS)
          .findFirst()
          .map(load -> new TaskBottleneck(load.stage(), Cause.MARKS, 0));
    }
    Cause largest =
        Collections.max(TIMED_CAUSES, Comparator.comparingInt(each -> getPermille(time, each)));
    Cause cause = largest;
    if (largest == Cause.COMPUTE && time.state() >= DISPLACING_PERMILLE) {
      cause = Cause.STATE;
    } else if (time.collector() >= DISPLACING_PERMILLE && largest != Cause.STATE) {
      cause = Cause.COLLECTOR;
    }
    return Optional.of(
        new TaskBottleneck(findStage(status, cause), cause, getPermille(time, cause)));
  }

  private static int getPermille(TimeShares time, Cause cause) {
    return time.getPermille(Activity.valueOf(cause.name()));
  }

  private static String findStage(TaskStatus status, Cause cause) {
    List<StageLoad> loads = status.stageLoads();
    // Fused stages share their keys, so the first one waits for the state of all.
    if (cause == Cause.STATE && !status.stageStates().isEmpty()) {
      return Collections.max(
              status.stageStates(), Comparator.comparingLong(StageState::storedBytes))
          .stage();
    }
    if (cause == Cause.CALL) {
      // A full stage also fills those before it, so the last with a long wait is the cause.
      List<String> callers =
          status.recordCounts().stream()
              .filter(count -> count.kind().equals(RecordCount.PENDING_CALLS))
              .map(RecordCount::stage)
              .toList();
      List<StageLoad> calls =
          loads.stream().filter(load -> callers.contains(load.stage())).toList();
      long longestMillis = calls.stream().mapToLong(StageLoad::lagMillis).max().orElse(0);
      return calls.stream()
          .filter(load -> load.lagMillis() >= longestMillis / 4)
          .reduce((earlier, later) -> later)
          .orElse(loads.get(0))
          .stage();
    }
    return Collections.max(loads, Comparator.comparingInt(StageLoad::workPermille)).stage();
  }
}
