package dev.gtflow.runtime.chain;

import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.OperatorCallbacks;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.guard.LeakDetector;
import dev.gtflow.runtime.state.KeyedStore;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The fused stages of one task. Records enter through a {@link ChainInput} and follow the {@link
 * ChainWiring}; this class runs all other work: timers, resumptions, calls and marks. It is used by
 * one thread. A {@link StageFailure} from any method leaves it unusable.
 */
public final class OperatorChain {
  private static final int MAX_CALLBACKS_PER_RUN = 64;
  private static final long MAX_NANOS_PER_RUN = TimeUnit.MILLISECONDS.toNanos(10);

  private final ChainEnvironment environment;
  private final Invocation invocation;
  private final ChainWiring wiring;
  private final Map<String, StageRunner> runnersByStage;
  private final Map<String, Object> operatorsByStage = new LinkedHashMap<>();
  private final Map<String, AsyncCalls> callsByStage;
  private final ChainCalls calls = new ChainCalls();
  private final StageDependencies dependencies;
  private final LeakDetector leakDetector;
  private final Regroupings regroupings;

  /** Whether any stage of the job has an idle timer, which must then wait for pending calls. */
  private final boolean hasIdleTimers;

  /** Null in a job without event time. */
  private final @Nullable MarkTracker marks;

  /** Creates the operators and their states in {@code store}, which can then be restored. */
  public OperatorChain(
      ExecutionPlan plan,
      int groupId,
      int partition,
      LoadedJob job,
      ChainEnvironment environment,
      KeyedStore store) {
    this.environment = environment;
    ChainPlan chain = plan.getChain(groupId);
    invocation =
        new Invocation(
            store, partition, environment.getRangeMap(chain), environment.createProfiler(chain));
    leakDetector = new LeakDetector(environment::nowNanos);
    dependencies = new StageDependencies(chain);
    wiring = new ChainWiring(plan, chain, partition, job, environment, invocation, dependencies);
    runnersByStage = wiring.getRunnersByStage();
    runnersByStage.forEach((name, runner) -> operatorsByStage.put(name, runner.getOperator()));
    callsByStage = wiring.getCallsByStage();
    callsByStage.values().forEach(calls::addStage);
    marks = wiring.getMarks();
    regroupings = new Regroupings(store, operatorsByStage.values());
    hasIdleTimers =
        job.graph().stages().stream()
            .flatMap(stage -> stage.states().stream())
            .anyMatch(state -> state.kind() == StateSpec.Kind.IDLE_TIMER);
    store.open();
    StateNames.skipStatesOfOtherChains(store, job.graph(), chain);
  }

  /** Follows the splits and merges of a channel's senders. */
  public void setSenders(ChannelPlan inbound, RangeLayout layout) {
    wiring.setSenders(inbound, layout);
  }

  /** Routes a channel's later records by {@code map}, and states its mark to the new receivers. */
  public void setReceivers(int channelId, RangeMap map) {
    wiring.setReceivers(channelId, map);
  }

  /** Replaces the imported event-time entries by this task's own, before its first checkpoint. */
  public void adoptImportedMarks() {
    if (marks != null) {
      marks.loadTimes();
    }
  }

  public ChainInput getSourceInput(String sourceName) {
    return wiring.getSourceInput(sourceName);
  }

  /** Also serves a fused channel, for the records that waited in it before a repartitioning. */
  public ChainInput getChannelInput(int channelId) {
    return wiring.getChannelInput(channelId);
  }

  /** Returns the check that must know the sender of a channel's records, if there is one. */
  public Optional<KeySenders> findKeySenders(ChannelPlan inbound) {
    return wiring.findKeySenders(inbound);
  }

  /** Returns whether the operator of a stage overrides {@link Operator#onTimer}. */
  public boolean hasTimerCallback(String stageName) {
    return OperatorCallbacks.hasTimerCallback(
        Objects.requireNonNull(operatorsByStage.get(stageName)));
  }

  public ChainCalls getCalls() {
    return calls;
  }

  /** In event time, marks derive from the order of all records, so none is deferred. */
  public Optional<DeferredRecords> findDeferredRecords() {
    return marks == null ? Optional.of(invocation.deferredRecords) : Optional.empty();
  }

  public long getProcessedRecordCount() {
    return invocation.processedRecordCount;
  }

  public KeyStatistics getKeyStatistics() {
    return new KeyStatistics(invocation.keySampler, invocation.hashSampler);
  }

  /** Returns the counts that the stages report. Any thread may call this. */
  public List<RecordCount> getRecordCounts() {
    List<RecordCount> counts = new ArrayList<>();
    runnersByStage.forEach(
        (stageName, runner) ->
            runner
                .getRecordCounts()
                .forEach(
                    (name, count) ->
                        counts.add(new RecordCount(stageName, name, count.getAsLong()))));
    return counts;
  }

  /** Returns the earliest timer of the stages that are not paused, or {@link Long#MAX_VALUE}. */
  public long getNextTimerMillis() {
    return findEarliestDeadline(StageTimers::getNextTimerMillis);
  }

  /** Like {@link #getNextTimerMillis}, for idle timers, which may wait for input when due. */
  public long getNextIdleTimerMillis() {
    return findEarliestDeadline(StageTimers::getNextIdleTimerMillis);
  }

  /** Returns the earliest timer of any kind whose callback may cause output of a stage. */
  public long getEarliestOutputMillis(String stageName) {
    return Math.min(getEarliestDeadline(stageName), getEarliestInputMillis(stageName));
  }

  /** Pauses exactly the timers and resumptions that may cause output of these stages. */
  public void pauseCallbacksInto(List<String> stageNames) {
    dependencies.pauseCallbacksInto(stageNames);
  }

  /** Throws a {@link StageFailure} if the objects of an operator are about to fill the heap. */
  public void checkOperatorMemory() {
    leakDetector.checkOperators(
        operatorsByStage, (stageName, error) -> new StageFailure(stageName, "(none)", error));
  }

  /** Must follow the replay of the store. */
  public void finishRestore() {
    regroupings.finishRestore(environment.getRegroupingId(), invocation);
  }

  /** Returns whether the state's memory limit or its backlog pauses work that is due. */
  public boolean isBlockedByState() {
    return (marks != null && marks.isBlockedByState())
        || (invocation.store.getLog().isBacklogged() && hasResumptions());
  }

  /** Returns what the event time waits for. Any thread may call this. */
  public EventTimeStatus getEventTimeProgress() {
    return marks == null ? EventTimeStatus.NONE : marks.getProgress();
  }

  /** Returns whether deferred records, yielded invocations or the due results of marks remain. */
  public boolean hasResumptions() {
    if (!invocation.deferredRecords.isEmpty() || (marks != null && marks.hasWork())) {
      return true;
    }
    for (StageRunner runner : runnersByStage.values()) {
      if (runner.hasResumptions()) {
        return true;
      }
    }
    return !calls.isLoaded();
  }

  /** Estimates the restored keys that this code must still update before other code gets them. */
  public long countPendingUpdates() {
    return runnersByStage.values().stream()
        .mapToLong(runner -> runner.getKeyUpdater().countPendingKeys())
        .sum();
  }

  /** Runs a bounded number of due timers, and returns whether it ran any. */
  public boolean runTimers() {
    return runCallbacks(
        (stageName, runner) ->
            runner.getTimers().tryFireTimer(invocation.sliceTimeMillis)
                || (marks != null && marks.tryFireTimer(stageName))
                || tryFireIdleTimer(stageName, runner.getTimers()));
  }

  /** Continues a bounded number of yielded invocations and calls, and returns whether it did. */
  public boolean runResumptions() {
    boolean hasRun = runCallbacks((stageName, runner) -> runner.tryResume());
    if (!callsByStage.isEmpty()) {
      hasRun |= runCalls();
    }
    MarkTracker tracker = marks;
    if (tracker != null) {
      tracker.updateWindowEnds();
    }
    if (tracker != null && (hasRun || tracker.hasWork())) {
      tracker.advanceMarks();
      if (runCallbacks((stageName, runner) -> tracker.tryFireTimer(stageName))) {
        tracker.advanceMarks();
        return true;
      }
    }
    return hasRun;
  }

  private boolean runCalls() {
    boolean hasRun = calls.advanceCalls();
    if (hasIdleTimers && calls.countPendingCalls() > 0 && !hasResumptions()) {
      long inputMillis = environment.requestIdleLimitMillis(0);
      callsByStage.forEach(
          (stageName, stageCalls) ->
              stageCalls.raiseCauseMillis(
                  Math.min(inputMillis, getEarliestInputMillis(stageName))));
    }
    return runCallbacks((stageName, runner) -> tryEmitCallResult(stageName)) || hasRun;
  }

  private boolean tryEmitCallResult(String stageName) {
    AsyncCalls stageCalls = callsByStage.get(stageName);
    boolean hasEmitted = stageCalls != null && stageCalls.tryEmitResult();
    if (hasEmitted && marks != null) {
      marks.recordCallResult();
    }
    return hasEmitted;
  }

  /** What a resumption or an earlier upstream timer has yet to emit is input that waits. */
  private boolean tryFireIdleTimer(String stageName, StageTimers timers) {
    return timers.getNextIdleTimerMillis() <= invocation.sliceTimeMillis
        && !hasResumptions()
        && timers.tryFireIdleTimer(invocation.sliceTimeMillis, getEarliestInputMillis(stageName));
  }

  private long getEarliestInputMillis(String stageName) {
    long earliest = Long.MAX_VALUE;
    for (String upstreamName : dependencies.getUpstreamNames(stageName)) {
      earliest = Math.min(earliest, getEarliestDeadline(upstreamName));
    }
    return earliest;
  }

  /** A pending call counts as a timer at the time of its cause. */
  private long getEarliestDeadline(String stageName) {
    AsyncCalls stageCalls = callsByStage.get(stageName);
    if (stageCalls != null) {
      return stageCalls.getEarliestCauseMillis();
    }
    StageRunner runner = runnersByStage.get(stageName);
    return runner == null
        ? Long.MAX_VALUE
        : runner.getTimers().findEarliestDeadline(invocation.sliceTimeMillis);
  }

  private boolean mayRunCallbacks(String stageName) {
    return dependencies.mayRunCallbacks(stageName) && !invocation.store.getLog().isBacklogged();
  }

  /** Gives every stage a turn, which ends after a number of callbacks or a time. */
  private boolean runCallbacks(BiPredicate<String, StageRunner> tryCallback) {
    invocation.sliceTimeMillis = environment.getCurrentTimeMillis();
    long deadlineNanos = environment.nowNanos() + MAX_NANOS_PER_RUN;
    boolean hasRun = false;
    for (Map.Entry<String, StageRunner> stage : runnersByStage.entrySet()) {
      for (int count = 1;
          mayRunCallbacks(stage.getKey()) && tryCallback.test(stage.getKey(), stage.getValue());
          count++) {
        hasRun = true;
        if (count == MAX_CALLBACKS_PER_RUN || environment.nowNanos() >= deadlineNanos) {
          break;
        }
      }
    }
    return hasRun;
  }

  private long findEarliestDeadline(ToLongFunction<StageTimers> deadlineGetter) {
    long earliest = Long.MAX_VALUE;
    for (Map.Entry<String, StageRunner> stage : runnersByStage.entrySet()) {
      long timeMillis = deadlineGetter.applyAsLong(stage.getValue().getTimers());
      if (timeMillis < earliest && mayRunCallbacks(stage.getKey())) {
        earliest = timeMillis;
      }
    }
    return earliest;
  }
}
