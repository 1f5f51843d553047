package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.admin.Activity;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.admin.StageState;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.chain.DeferredRecords;
import dev.gtflow.runtime.chain.EventTimeStatus;
import dev.gtflow.runtime.chain.OperatorChain;
import dev.gtflow.runtime.chain.StateNames;
import dev.gtflow.runtime.channel.OutboundChannel;
import dev.gtflow.runtime.evolution.UpgradeChecks;
import dev.gtflow.runtime.guard.JobThread;
import dev.gtflow.runtime.monitor.TaskMonitor;
import dev.gtflow.runtime.query.TaskQueries;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.runtime.state.BackgroundCheck;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.runtime.state.StateMeter;
import dev.gtflow.runtime.task.InputSelector.Input;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Runs a task's operator chain: its inputs in turn, its timers and its unfinished work. It yields
 * the loop regularly, so acknowledgments and checkpoints are not held up by a backlog.
 */
public final class ChainDriver implements TaskComponent {

  private static final long TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * A slice ends by waiting for the state of its {@link DeferredRecords}. It lasts this many times
   * as long as that wait, which so takes a small part of the time.
   */
  private static final int SLICE_TO_DRAIN_RATIO = 8;

  private static final long MAX_TIME_SLICE_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  /** Also ends a time slice where time stands still, as in a simulation. */
  private static final int MAX_ROUNDS_PER_SLICE = 4096;

  private static final long STATE_MEMORY_POLL_MILLIS = 100;

  /** Due timers go before input, but for no longer than this, since a timer can set another. */
  private static final long MAX_INPUT_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MAX_ROUNDS_WITHOUT_INPUT = 1024;

  /** The cluster's time may step, so a distant timer is looked at again after this long. */
  private static final long MAX_SLEEP_MILLIS = 10_000;

  /** A drain waits this long for calls. The rest are state, so a failing service blocks no fix. */
  private static final long MAX_CALL_DRAIN_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** Keeps the published stall cause current while calls are pending. */
  private static final long CALL_POLL_MILLIS = 1000;

  private static final long NO_TIMER = Long.MAX_VALUE;

  private final TaskSpec spec;
  private final LoadedJob code;
  private final ChainPlan plan;
  private final EventLoop loop;
  private final TaskMonitor monitor;
  private final ChainPorts ports;
  private final KeyedStore store;
  private final TaskQueries queries;
  private final OperatorChain chain;

  private final Optional<DeferredRecords> deferredRecords;
  private final InputSelector selector;

  /** Null unless an idle timer has a long timeout. */
  private final @Nullable InputInterruptions interruptions;

  private final FlushWaiters flushWaiters;

  /** The start of the latest time slice or, during a reconfiguration, of the first one in it. */
  private long lastOpenNanos;

  private boolean wasOpen = true;
  private boolean isContinuationScheduled;
  private long lastInputTurnNanos;
  private int roundsWithoutInput;
  private long wakeUpMillis = NO_TIMER;
  private Cancellable wakeUp = Cancellable.NONE;

  ChainDriver(
      TaskEpoch epoch, LoadedJob code, ChainPorts ports, KeyedStore store, TaskQueries queries) {
    spec = epoch.spec();
    this.queries = queries;
    loop = epoch.loop();
    monitor = epoch.monitor();
    this.ports = ports;
    this.code = code;
    plan = spec.plan().getChain(spec.group().id());

    this.store = store;

    chain =
        new OperatorChain(
            spec.plan(), spec.group().id(), spec.id().partition(), code, ports, store);

    deferredRecords = chain.findDeferredRecords();
    flushWaiters = new FlushWaiters(chain.getCalls());
    lastOpenNanos = loop.nowNanos();
    selector =
        new InputSelector(
            spec, epoch.lifecycle().getPhase(), code, chain, ports, store.getNodeMemory());
    interruptions =
        store.getIdleTimers().stream()
                .anyMatch(timers -> timers.getTimeoutMillis() > InputCutoff.MAX_GRACE_MILLIS)
            ? new InputInterruptions(store, spec.id().toString())
            : null;
  }

  InputSelector getInputs() {
    return selector;
  }

  OperatorChain getOperators() {
    return chain;
  }

  KeyedStore getStore() {
    return store;
  }

  TaskQueries.Target getQueryTarget() {
    return new TaskQueries.Target(code.graph(), store);
  }

  LoadedJob getCode() {
    return code;
  }

  long getProcessedRecordCount() {
    return chain.getProcessedRecordCount();
  }

  /** Any thread may call this. */
  List<RecordCount> getRecordCounts() {
    return chain.getRecordCounts();
  }

  /** Lets the main loop read the statistics of the chain until {@link #close}. */
  void publishStatistics() {
    monitor.setSources(
        chain::getRecordCounts,
        this::describeStates,
        chain::getEventTimeProgress,
        chain.getKeyStatistics()::listHotKeys);
    monitor.setHashQuantiles(chain.getKeyStatistics()::listHashQuantiles);
    monitor.setStageMeters(ports.getStageMeters(), loop.nowNanos());
  }

  /** Describes the stages that declare keyed state. Any thread may call this. */
  private List<StageState> describeStates() {
    StateMeter meter = store.getLog().getMeter();
    return plan.stages().stream()
        .filter(stage -> !stage.states().isEmpty())
        .map(
            stage ->
                meter.describeStage(
                    stage.name(),
                    List.of(StateNames.ofState(stage, ""), StateNames.ofTimers(stage))))
        .toList();
  }

  /** Counts what a drain waits for: keys that this code must still update, and pending calls. */
  long countPendingUpdates() {
    return chain.countPendingUpdates()
        + (loop.nowNanos() - lastOpenNanos < MAX_CALL_DRAIN_NANOS
            ? chain.getCalls().countPendingCalls()
            : 0);
  }

  boolean hasUnfinishedWork() {
    return chain.hasResumptions() || selector.getBacklogBytes() > 0;
  }

  /** Returns what the chain does or waits for until the next action of its loop. */
  Activity findActivity() {
    if (isContinuationScheduled) {
      return Activity.COMPUTE;
    }
    if (store.isCheckpointNeeded()) {
      return Activity.COMMIT;
    }
    if (isBlockedByState()) {
      return Activity.STATE;
    }
    // A full output also holds up the results of calls.
    Activity outputWait = ports.findOutputWait();
    return outputWait == Activity.IDLE && chain.getCalls().isWaitingForService()
        ? Activity.CALL
        : outputWait;
  }

  /** Works until nothing is ready or the time slice ends, and arranges to be called again. */
  void processInput() {
    if (isContinuationScheduled) {
      // Otherwise each waiting action, such as a checkpoint's completion, would add a time slice.
      return;
    }
    chain.checkOperatorMemory();
    store.getLog().holdMerges(!selector.getPhase().isOpen());
    store.getLog().limitMemory();
    if (interruptions != null) {
      interruptions.resetIfUnused(ports.getCurrentTimeMillis());
      if (interruptions.tryBeginPoll(ports.getCurrentTimeMillis())) {
        ports.getCutoff().pollIfDue();
      }
    }
    deferredRecords.ifPresent(records -> records.begin(loop::nowNanos));
    runTimeSlice();
    if (deferredRecords.isPresent() && deferredRecords.get().end()) {
      // The deferred records may have set timers, or have held up other work.
      scheduleContinuation();
    }
    if (store.getLog().getCheck().runStep()) {
      scheduleContinuation();
    }
    if (interruptions != null) {
      interruptions.storeIfDue();
    }
  }

  private void runTimeSlice() {
    long startNanos = loop.nowNanos();
    if (wasOpen) {
      lastOpenNanos = startNanos;
    }
    wasOpen = selector.getPhase().isOpen();

    // The completion of the checkpoint is an action on the loop, so it resumes the work.
    for (int round = 1; !store.isCheckpointNeeded(); round++) {
      JobThread.awaitFreeHeap();
      boolean hasProgress = runRound();
      queries.answerBetweenRecords();
      store.getLog().limitMemory();
      if (!store.getLog().tryWarmUp() && !hasProgress) {
        scheduleWakeUp();
        return;
      }
      if (round == MAX_ROUNDS_PER_SLICE || loop.nowNanos() - startNanos >= computeSliceNanos()) {
        scheduleContinuation();
        return;
      }
    }
  }

  private long computeSliceNanos() {
    long drainNanos = deferredRecords.isPresent() ? deferredRecords.get().estimateDrainNanos() : 0;
    return Math.max(
        TIME_SLICE_NANOS, Math.min(MAX_TIME_SLICE_NANOS, SLICE_TO_DRAIN_RATIO * drainNanos));
  }

  /** Completes when no operator has work or calls left over from the input processed so far. */
  CompletableFuture<Void> awaitUnfinishedWork() {
    return flushWaiters.addWaiter();
  }

  /** Makes a child's first snapshot independent of entries that its siblings delete. */
  void adoptImportedEntries() {
    chain.adoptImportedMarks();
    if (interruptions != null) {
      interruptions.storeIfDue();
    }
  }

  public BackgroundCheck getValueCheck() {
    return store.getLog().getCheck();
  }

  /** See {@link StateLog#getInheritedIndexes}. */
  public Map<LogId, Long> getInheritedIndexes() {
    return store.getLog().getInheritedIndexes();
  }

  @Override
  public CompletableFuture<Void> finishRestore() {
    return store.getLog().finishReplayInSteps().thenRun(this::finishChainRestore);
  }

  private void finishChainRestore() {
    UpgradeChecks checks = new UpgradeChecks(plan, store);
    checks.checkConflicts(selector.getPhase().conflicts());
    chain.finishRestore();
    selector.finishRestore();
    if (interruptions != null) {
      interruptions.finishRestore();
    }
    ports.getCutoff().setChain(new CutoffView());
    if (!selector.getPhase().mayCommit()) {
      // A failure in this phase abandons the upgrade.
      checks.checkAddedProducers(code, spec.getHashRange());
    }
  }

  @Override
  public Optional<String> getStallCause() {
    if (!isBlockedByState()) {
      return chain.getCalls().findStallCause();
    }
    return Optional.of(
        store.getLog().isBacklogged()
            ? "keyed state changes faster than the servers' disks store and merge it"
            : store.getNodeMemory().describeLimit());
  }

  @Override
  public void close() {
    queries.close();
    chain.getCalls().close();
    store.close();
    selector.close();
    // These outlive the chain, and would keep the job's classes from being unloaded.
    monitor.setSources(List::of, List::of, () -> EventTimeStatus.NONE, List::of);
    ports.getCutoff().removeChain();
  }

  private final class CutoffView implements InputCutoff.Chain {
    @Override
    public boolean hasBacklog() {
      return selector.getBacklogBytes() > 0;
    }

    @Override
    public boolean hasUnfinishedWork() {
      return ChainDriver.this.hasUnfinishedWork();
    }

    @Override
    public List<OutboundChannel> getOutboundChannels() {
      return ports.getChannels().getOutboundChannels();
    }

    @Override
    public long getEarliestOutputMillis(String stageName) {
      return chain.getEarliestOutputMillis(stageName);
    }

    @Override
    public Optional<InputInterruptions> findInterruptions() {
      return Optional.ofNullable(interruptions);
    }
  }

  /** Gives each kind of work one turn, and returns whether any made progress. */
  private boolean runRound() {
    List<Input> inputs = selector.selectInputs();
    boolean hasProgress = chain.runResumptions();
    if (!flushWaiters.isEmpty() && !hasUnfinishedWork()) {
      flushWaiters.completeWaiters();
    }
    if (selector.getPhase().isOpen() && chain.runTimers()) {
      hasProgress = true;
      if (++roundsWithoutInput < MAX_ROUNDS_WITHOUT_INPUT
          && loop.nowNanos() - lastInputTurnNanos < MAX_INPUT_DELAY_NANOS) {
        return true;
      }
    }
    roundsWithoutInput = 0;
    lastInputTurnNanos = loop.nowNanos();
    for (int remaining = inputs.size(), index = 0; remaining > 0; remaining--) {
      if (processBatch(inputs.get(index))) {
        // Inputs that share a full output must take turns at the capacity that returns.
        inputs.add(inputs.remove(index));
        hasProgress = true;
      } else {
        index++;
      }
    }
    return hasProgress;
  }

  private boolean processBatch(Input input) {
    if (input.queue().isEmpty() || !input.port().isReady()) {
      return false;
    }
    Bytes records = input.queue().peekRecords();
    long previousCount = chain.getProcessedRecordCount();
    int byteCount =
        input.port().processRecords(records.array(), records.offset(), records.length());
    if (byteCount > 0) {
      int recordCount = (int) (chain.getProcessedRecordCount() - previousCount);

      input.queue().consume(byteCount, recordCount);
    }
    return byteCount > 0;
  }

  private boolean isBlockedByState() {
    for (Input input : selector.getOpenInputs()) {
      if (!input.queue().isEmpty() && input.port().isBlockedByState()) {
        return true;
      }
    }
    return chain.isBlockedByState();
  }

  private void scheduleContinuation() {
    if (!isContinuationScheduled) {
      isContinuationScheduled = true;
      loop.execute(() -> isContinuationScheduled = false);
    }
  }

  /**
   * Any action on the loop is followed by {@link #processInput}, so the wake-up need not call it.
   */
  private void scheduleWakeUp() {
    long nowMillis = ports.getCurrentTimeMillis();
    long timerMillis = selector.getPhase().isOpen() ? getNextTimerMillis(nowMillis) : NO_TIMER;
    if (chain.getCalls().countPendingCalls() > 0) {
      long callDelayMillis =
          TimeUnit.NANOSECONDS.toMillis(chain.getCalls().getNextDueNanos() - loop.nowNanos()) + 1;
      timerMillis = Math.min(timerMillis, nowMillis + Math.min(callDelayMillis, CALL_POLL_MILLIS));
    }
    // Other tasks free state memory without notifying this one.
    long targetMillis =
        isBlockedByState()
            ? Math.min(timerMillis, nowMillis + STATE_MEMORY_POLL_MILLIS)
            : timerMillis;
    if (targetMillis < wakeUpMillis) {
      wakeUpMillis = targetMillis;
      long delayMillis =
          Math.min(MAX_SLEEP_MILLIS, Math.max(targetMillis, nowMillis + 1) - nowMillis);
      wakeUp.cancel();
      long delayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
      long dueNanos = loop.nowNanos() + delayNanos;
      wakeUp =
          loop.schedule(
              delayNanos,
              () -> {
                wakeUpMillis = NO_TIMER;
                ports.getCutoff().checkDelay(dueNanos);
              });
    }
  }

  /** Idle timers are looked at once in a poll interval: most are postponed, or wait for a poll. */
  private long getNextTimerMillis(long nowMillis) {
    long pollMillis =
        nowMillis + TimeUnit.NANOSECONDS.toMillis(ports.getCutoff().getPollIntervalNanos());
    long timerMillis =
        Math.min(chain.getNextTimerMillis(), Math.max(chain.getNextIdleTimerMillis(), pollMillis));
    return interruptions == null
        ? timerMillis
        : Math.min(timerMillis, interruptions.getNextPollMillis());
  }
}
