package dev.gtflow.runtime.monitor;

import static dev.gtflow.runtime.chain.WaitTracker.NO_WAIT;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.admin.HotKey;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.admin.StageLoad;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.admin.TimeShares;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.ThreadSample;
import dev.gtflow.runtime.chain.EventTimeStatus;
import dev.gtflow.runtime.chain.StageMeter;
import dev.gtflow.runtime.chain.WaitTracker;
import dev.gtflow.runtime.guard.JobThread;
import dev.gtflow.runtime.spec.TaskSpec;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What a task's loop publishes for the main loop. Status never waits for the task, so it can report
 * user code that does not return.
 */
public final class TaskMonitor {
  private static final int IDLE_PERMILLE = 50;

  /** The time of the oldest uncommitted change if there is none. */
  public static final long NO_CHANGE = -1;

  static final String BLOCKED_CODE_PREFIX = "user code in stages ";

  private static final long NOT_READING = Long.MAX_VALUE;
  private static final long NOT_IN_USER_CODE = -1;
  private static final long USER_CODE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);
  private static final long BLOCKED_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final long RESTORE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The task as of its last completed action; see {@link TaskStatus}. */
  public record Progress(
      TaskState state,
      Optional<String> stallCause,
      long processedRecordCount,
      long queuedInputBytes,
      long retainedOutputBytes,
      long checkpointCount,
      long oldestChangeNanos,
      long oldestInputNanos) {}

  private final TaskSpec spec;
  private final long startNanos;
  private final TaskMeter meter;
  private volatile Progress progress =
      new Progress(TaskState.RESTORING, Optional.empty(), 0, 0, 0, 0, NO_CHANGE, NO_WAIT);
  private final ProducerLags producerLags = new ProducerLags();
  private volatile Supplier<List<RecordCount>> recordCounts = List::of;
  private volatile Supplier<List<StageState>> stageStates = List::of;
  private volatile Supplier<EventTimeStatus> eventTimeProgress = () -> EventTimeStatus.NONE;
  private volatile Supplier<List<HotKey>> hotKeys = List::of;
  private volatile Supplier<List<Long>> hashQuantiles = List::of;
  private volatile StageSampler stageSampler = new StageSampler(List.of(), 0);
  private volatile boolean isTransferringState;
  private volatile long readStartNanos = NOT_READING;
  private volatile long userCodeStartNanos = NOT_IN_USER_CODE;

  public TaskMonitor(TaskSpec spec, long startNanos) {
    this.spec = spec;

    this.startNanos = startNanos;

    meter = new TaskMeter(startNanos);
  }

  public TaskMeter getMeter() {
    return meter;
  }

  public TimeAccount getTime() {
    return meter.getTime();
  }

  public long getStartNanos() {
    return startNanos;
  }

  public void publish(Progress newProgress) {
    progress = newProgress;
  }

  /** Precedes the first call of job code after a restore, which may never return. */
  public void publishState(TaskState state) {
    publish(new Progress(state, progress.stallCause(), 0, 0, 0, 0, NO_CHANGE, NO_WAIT));
  }

  public ProducerLags getProducerLags() {
    return producerLags;
  }

  /** The sources must be thread-safe. */
  public void setSources(
      Supplier<List<RecordCount>> recordCounts,
      Supplier<List<StageState>> stageStates,
      Supplier<EventTimeStatus> eventTimeProgress,
      Supplier<List<HotKey>> hotKeys) {
    this.recordCounts = recordCounts;
    this.stageStates = stageStates;
    this.eventTimeProgress = eventTimeProgress;
    this.hotKeys = hotKeys;
    hashQuantiles = List::of;
    stageSampler = new StageSampler(List.of(), 0);
  }

  /** Adds the meters of a new chain, which the next {@link #setSources} drops. */
  public void setStageMeters(List<StageMeter> meters, long nowNanos) {
    stageSampler = new StageSampler(meters, nowNanos);
  }

  /** Adds a thread-safe source, which the next {@link #setSources} drops. */
  public void setHashQuantiles(Supplier<List<Long>> source) {
    hashQuantiles = source;
  }

  public void enterUserCode(long nowNanos, BooleanSupplier isStopped) {
    JobThread.enterTaskCode(spec.id(), isStopped);
    userCodeStartNanos = nowNanos;
    getTime().setActivity(Activity.COMPUTE, nowNanos);
  }

  public void leaveUserCode() {
    JobThread.leaveJobCode();
    userCodeStartNanos = NOT_IN_USER_CODE;
  }

  /** The time of a blocking read of stored state does not count as that of job code. */
  public void beginStateRead(long nowNanos) {
    readStartNanos = nowNanos;
    getTime().setActivity(Activity.STATE, /* isThreadBusy= */ true, nowNanos);
  }

  public void endStateRead(long nowNanos) {
    long entryNanos = userCodeStartNanos;
    if (entryNanos != NOT_IN_USER_CODE) {
      userCodeStartNanos = entryNanos + nowNanos - readStartNanos;
    }
    readStartNanos = NOT_READING;
    resumeWork(nowNanos);
  }

  /** Counts the CPU time of loading or flushing keys as a wait for state. */
  public void runStateTransfer(Runnable transfer, LongSupplier clock) {
    boolean wasTransferring = isTransferringState;
    isTransferringState = true;
    resumeWork(clock.getAsLong());
    try {
      transfer.run();
    } finally {
      isTransferringState = wasTransferring;
      resumeWork(clock.getAsLong());
    }
  }

  private void resumeWork(long nowNanos) {
    Activity activity = isTransferringState ? Activity.STATE : Activity.COMPUTE;
    getTime().setActivity(activity, /* isThreadBusy= */ true, nowNanos);
  }

  public long getUserCodeNanos(long nowNanos) {
    long readNanos = readStartNanos;
    long entryNanos = userCodeStartNanos;
    return entryNanos == NOT_IN_USER_CODE
        ? 0
        : Math.max(0, Math.min(nowNanos, readNanos) - entryNanos);
  }

  /** Updates the recent time shares and stage loads. Main loop only. */
  public void sampleTime(long nowNanos, ThreadSample thread, long collectorPauseNanos) {
    getTime().takeSample(nowNanos, thread, collectorPauseNanos);
    stageSampler.takeSample(nowNanos);
  }

  public Optional<TaskLoad> sampleLoad(long nowNanos, long intervalNanos) {
    Progress current = progress;
    boolean isStalled = current.stallCause().isPresent();
    // A task in a long call of job code cannot finish commits, which says nothing about its node.
    return current.state() == TaskState.RUNNING
            && getUserCodeNanos(nowNanos) < BLOCKED_TIMEOUT_NANOS
        ? Optional.of(
            meter.takeSample(
                spec.id(),
                spec.epoch(),
                nowNanos,
                intervalNanos,
                isStalled,
                WaitTracker.computeWaitMillis(current.oldestInputNanos(), nowNanos),
                stageStates.get().stream().mapToLong(StageState::storedBytes).sum()))
        : Optional.empty();
  }

  /** Of several stall causes, reports the one that the others follow from. */
  public TaskStatus createStatus(
      long nowNanos, @Nullable String stopReason, Optional<String> logStallCause) {
    Progress current = progress;
    Optional<String> stallCause =
        Optional.ofNullable(stopReason)
            .or(() -> current.stallCause().filter(cause -> current.state() == TaskState.SUSPENDED))
            .or(() -> findBlockedUserCode(nowNanos))
            .or(() -> logStallCause)
            .or(current::stallCause)
            .or(() -> findSlowRestore(current, nowNanos));
    boolean hasChanges = current.oldestChangeNanos() != TaskMonitor.NO_CHANGE;
    long commitLagMillis =
        hasChanges
            ? TimeUnit.NANOSECONDS.toMillis(Math.max(0, nowNanos - current.oldestChangeNanos()))
            : 0;
    TimeShares time = getTime().getShares();
    List<StageLoad> stageLoads = stageSampler.listLoads(nowNanos);
    return new TaskStatus(
        spec.id(),
        spec.epoch(),
        stopReason == null ? current.state() : TaskState.FENCED,
        stallCause,
        current.processedRecordCount(),
        current.queuedInputBytes(),
        current.retainedOutputBytes(),
        current.checkpointCount(),
        recordCounts.get(),
        stageStates.get(),
        eventTimeProgress.get(),
        commitLagMillis,
        meter.getInputLagMillis(nowNanos),
        WaitTracker.computeWaitMillis(current.oldestInputNanos(), nowNanos),
        meter.getBusyPermille(),
        getTime().getCoreWaitPermille(),
        time,
        stageLoads,
        stageLoads.stream().anyMatch(load -> load.recordsPerSecond() > 0)
            ? hotKeys.get()
            : List.of(),
        meter.getBusyPermille() > IDLE_PERMILLE ? hashQuantiles.get() : List.of(),
        producerLags.listProducers(
            nowNanos,
            ProducerLags.explainLag(
                spec.group().kind() == TaskGroup.Kind.RELAY,
                stallCause,
                Math.max(meter.getBusyPermille(), time.computeOccupiedPermille()),
                commitLagMillis)));
  }

  private Optional<String> findBlockedUserCode(long nowNanos) {
    if (readStartNanos < nowNanos - BLOCKED_TIMEOUT_NANOS) {
      return Optional.of("the task is waiting for servers to return its stored state");
    }

    long blockedNanos = getUserCodeNanos(nowNanos);
    return blockedNanos < USER_CODE_TIMEOUT_NANOS || isTransferringState
        ? Optional.empty()
        : Optional.of(
            describeBlockedCode(
                spec, "for " + TimeUnit.NANOSECONDS.toSeconds(blockedNanos) + " s"));
  }

  public static String describeBlockedCode(TaskSpec spec, String period) {
    return String.format(
        BLOCKED_CODE_PREFIX + "%s has not returned %s; a dump of thread %s shows where",
        spec.findActiveChain().map(ChainPlan::getStageNames).orElse(List.of()),
        period,
        spec.getLoopName());
  }

  private Optional<String> findSlowRestore(Progress current, long nowNanos) {
    return current.state() == TaskState.RESTORING && nowNanos - startNanos > RESTORE_TIMEOUT_NANOS
        ? Optional.of("loading the job's code and restoring state")
        : Optional.empty();
  }
}
