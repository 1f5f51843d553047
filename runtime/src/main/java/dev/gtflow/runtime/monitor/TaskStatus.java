package dev.gtflow.runtime.monitor;

import dev.gtflow.protocol.admin.HotKey;
import dev.gtflow.protocol.admin.LaggingProducer;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.admin.StageTotals;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.chain.EventTimeStatus;
import java.util.List;
import java.util.Optional;

/**
 * What an operator sees of a local task.
 *
 * @param stallCause why the task makes no progress; for a suspended task, the failure
 * @param processedRecordCount input records processed in this epoch
 * @param queuedInputBytes received but not processed
 * @param retainedOutputBytes emitted to channels but not acknowledged
 * @param checkpointCount entries made durable in this epoch
 * @param lagMillis age of the oldest change that is not yet durable, or 0
 * @param inputLagMillis how long input has waited at its producers without an acknowledgment
 * @param queueLagMillis how long the oldest received input has waited for processing
 * @param busyPermille the share of the time that its thread computes, or blocks in a call or read
 * @param coreWaitPermille the part of that in which it waits for a core
 * @param hotKeys its most frequent keys with their shares, while it gets records
 * @param hashQuantiles ascending routing hashes at equal steps of its load, unless it is idle
 */
public record TaskStatus(
    TaskId task,
    long epoch,
    TaskState state,
    Optional<String> stallCause,
    long processedRecordCount,
    long queuedInputBytes,
    long retainedOutputBytes,
    long checkpointCount,
    List<RecordCount> recordCounts,
    List<StageState> stageStates,
    EventTimeStatus eventTimeProgress,
    long lagMillis,
    long inputLagMillis,
    long queueLagMillis,
    int busyPermille,
    int coreWaitPermille,
    TimeShares time,
    List<StageLoad> stageLoads,
    List<HotKey> hotKeys,
    List<Long> hashQuantiles,
    List<LaggingProducer> laggingProducers) {
  /** Input normally waits for up to a checkpoint interval. */
  private static final long BACKLOG_MILLIS = 1000;

  static boolean isBacklog(long waitMillis) {
    return waitMillis >= BACKLOG_MILLIS;
  }

  /**
   * Returns the share of the time that a second task for its keys could halve. Without a backlog, a
   * wait for state is idle time, in which further input would overlap its own reads. A wait for a
   * core would only grow.
   */
  public int computeWorkPermille() {
    int occupiedPermille =
        isBacklog(Math.max(inputLagMillis, queueLagMillis))
            ? Math.max(busyPermille, time.compute() + time.blocked() + time.state())
            : Math.max(
                Math.min(busyPermille, time.compute() + time.blocked()),
                busyPermille - time.state());
    return Math.max(0, occupiedPermille - coreWaitPermille);
  }

  /** Returns the longest wait before the stages: at producers, in queues or for a commit. */
  public long computeSharedLagMillis() {
    return Math.max(lagMillis, Math.max(inputLagMillis, queueLagMillis));
  }

  /** Returns the longest wait before or inside a stage, also for a mark. */
  public long computeStageLagMillis(StageLoad load) {
    return Math.max(computeSharedLagMillis(), Math.max(load.lagMillis(), load.markWaitMillis()));
  }

  /** Returns whether it runs, and its job code returns, so that its recent loads are current. */
  public boolean isResponsive() {
    return state == TaskState.RUNNING
        && stallCause.filter(cause -> cause.startsWith(TaskMonitor.BLOCKED_CODE_PREFIX)).isEmpty();
  }

  public StageTotals computeTotals(StageLoad load) {
    return new StageTotals(
        load.recordsPerSecond(), computeStageLagMillis(load), estimateStateBytes(load.stage()), 1);
  }

  /** State has no size by stage before its first flush, so the stages then share the memory. */
  private long estimateStateBytes(String stageName) {
    boolean hasRuns = stageStates.stream().anyMatch(state -> state.storedBytes() > 0);
    return stageStates.stream()
        .filter(state -> state.stage().equals(stageName))
        .mapToLong(
            state -> hasRuns ? state.storedBytes() : state.memoryBytes() / stageStates.size())
        .sum();
  }

  /** Like {@link #computeSharedLagMillis}, but includes the due work inside operators. */
  public long computeTotalLagMillis() {
    return stageLoads.stream()
        .mapToLong(StageLoad::lagMillis)
        .reduce(computeSharedLagMillis(), Math::max);
  }
}
