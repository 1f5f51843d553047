package dev.gtflow.protocol.admin;

/**
 * A stage's figures at one time, over those of its tasks that reported.
 *
 * @param lagMillis the longest wait of a record before or inside the stage
 * @param stateBytes an estimate of one copy of its keyed state
 */
public record StageTotals(double recordsPerSecond, long lagMillis, long stateBytes, int taskCount) {
  public static final StageTotals NONE = new StageTotals(0, 0, 0, 0);

  public StageTotals addTotals(StageTotals other) {
    return new StageTotals(
        recordsPerSecond + other.recordsPerSecond,
        Math.max(lagMillis, other.lagMillis),
        stateBytes + other.stateBytes,
        taskCount + other.taskCount);
  }
}
