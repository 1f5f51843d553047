package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.async.AsyncOperator;
import dev.gtflow.api.internal.compile.ClassCopier;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.api.internal.graph.Channel;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.graph.TypeChecker;
import dev.gtflow.api.internal.operator.DeduplicateOperator;
import dev.gtflow.api.internal.operator.OperatorCallbacks;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ChannelPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.api.internal.plan.OrderOrigins;
import dev.gtflow.api.internal.plan.Routing;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.protocol.admin.EventTimeProgress;
import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.guard.LeakDetector;
import dev.gtflow.runtime.state.KeyedStore;
import java.lang.invoke.MethodHandles;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The fused stages of one task, wired as direct calls. It has no network and no log, and is used by
 * one thread. A {@link StageFailure} from any method leaves it unusable.
 */
public final class OperatorChain {
  private static final int MAX_CALLBACKS_PER_RUN = 64;
  private static final long MAX_NANOS_PER_RUN = TimeUnit.MILLISECONDS.toNanos(10);

  private static final ClassCopier<CheckedEmitter> FUSED_EMITTERS =
      new ClassCopier<>(MethodHandles.lookup(), FusedEmitter.class);

  private final ExecutionPlan plan;
  private final ChainPlan chain;
  private final int partition;

  /** This task's position in its group, in hash order. It equals the partition before any split. */
  private final int rangeIndex;

  private final LoadedJob job;
  private final ChainEnvironment environment;
  private final Invocation invocation;
  private final LeakDetector leakDetector;
  private final Regroupings regroupings;
  private final Map<String, Object> operatorsByStage = new LinkedHashMap<>();
  private final Map<String, StageRunner> runnersByStage = new LinkedHashMap<>();
  private final StageDependencies dependencies;
  private final ChainSinks sinks;
  private final Map<String, ChainInput> sourceInputs = new HashMap<>();
  private final Map<Integer, ChainInput> channelInputs = new HashMap<>();
  private final Map<Integer, ChainOutput> outputsByChannelId = new HashMap<>();
  private final Map<Channel, KeySenders> keySendersByChannel = new HashMap<>();
  private final Map<Integer, Receivers> receiversByChannelId = new HashMap<>();

  private final Map<String, AsyncCalls> callsByStage = new LinkedHashMap<>();
  private final ChainCalls calls = new ChainCalls();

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
    this.plan = plan;
    this.partition = partition;
    this.job = job;
    this.environment = environment;
    chain = plan.findChain(groupId).orElseThrow();
    RangeMap ownMap = environment.getRangeMap(chain);
    invocation = new Invocation(store, partition, ownMap, environment.createProfiler(chain));
    chain.getSources().stream()
        .filter(source -> source.key().isPresent())
        .flatMap(source -> source.keyRule().link().stream())
        .forEach(invocation::addSinkLink);
    rangeIndex = new RangeLookup(ownMap).selectIndex((int) invocation.hashRange.start());
    sinks = new ChainSinks(plan, job, environment, invocation);
    dependencies = new StageDependencies(chain);
    leakDetector = new LeakDetector(environment::nowNanos);
    // Downstream first, because an operator receives its emitters when it is created.
    for (int index = chain.stages().size() - 1; index >= 0; index--) {
      addStage(chain.stages().get(index));
    }
    regroupings = new Regroupings(store, operatorsByStage.values());
    marks =
        plan.graph().stages().stream().anyMatch(Stage::startsMarks)
            ? new MarkTracker(
                plan,
                chain,
                partition,
                rangeIndex,
                invocation,
                environment,
                job,
                runnersByStage,
                outputsByChannelId,
                receiversByChannelId)
            : null;
    if (marks != null) {
      callsByStage.forEach(marks::addCalls);
    }
    hasIdleTimers =
        job.graph().stages().stream()
            .flatMap(stage -> stage.states().stream())
            .anyMatch(state -> state.kind() == StateSpec.Kind.IDLE_TIMER);
    for (ChannelPlan inbound : chain.inboundChannels()) {
      Channel channel = inbound.channel();
      if (OrderOrigins.isCheckedByReceiver(plan, channel)) {
        keySendersByChannel.put(
            channel, new KeySenders(plan, inbound, job.getCode(channel.toStage()), invocation));
      }
      getChannelInput(inbound.id());
      setSenders(inbound, environment.getSenders(plan.getChain(inbound.fromGroupId())));
    }
    store.open();
    StateNames.skipStatesOfOtherChains(store, job.graph(), chain);
  }

  /** Follows the splits and merges of a channel's senders. */
  public void setSenders(ChannelPlan inbound, RangeLayout layout) {
    findKeySenders(inbound).ifPresent(senders -> senders.setLayout(layout));
    if (marks != null) {
      marks.setSenders(inbound.id(), layout);
    }
  }

  /** Routes a channel's later records by {@code map}, and states its mark to the new receivers. */
  public void setReceivers(int channelId, RangeMap map) {
    Objects.requireNonNull(receiversByChannelId.get(channelId)).setMap(map);
    if (marks != null) {
      marks.repeatMark(channelId);
    }
  }

  /** Replaces the imported event-time entries by this task's own, before its first checkpoint. */
  public void adoptImportedMarks() {
    if (marks != null) {
      marks.loadTimes();
    }
  }

  public ChainInput getSourceInput(String sourceName) {
    return Objects.requireNonNull(sourceInputs.get(sourceName), sourceName);
  }

  /** Also serves a fused channel, for the records that waited in it before a repartitioning. */
  public ChainInput getChannelInput(int channelId) {
    return channelInputs.computeIfAbsent(channelId, this::createChannelInput);
  }

  /** Returns the check that must know the sender of a channel's records, if there is one. */
  public Optional<KeySenders> findKeySenders(ChannelPlan inbound) {
    return Optional.ofNullable(keySendersByChannel.get(inbound.channel()));
  }

  private ChainInput createChannelInput(int channelId) {
    Channel channel = plan.graph().channels().get(channelId);
    boolean isComplete = channel.type().isComplete();
    Codec<Object> codec =
        isComplete
            ? new MarkCodec((EventCodec<?>) (Codec<?>) getCodec(channel))
            : getCodec(channel);
    return createInput(
        channel.toStage(),
        OrderOrigins.carriesOrigin(plan, channel) ? new OriginCodec(codec, invocation) : codec,
        isComplete
            ? Objects.requireNonNull(marks)
                .createReceiver(channelId, invocation, () -> createReceiver(channel))
            : createReceiver(channel));
  }

  /** Merged channels share an input and a schema, but each has its sender's codec. */
  private Codec<Object> getCodec(Channel channel) {
    return job.getCode(channel.fromStage()).outputCodecs().get(channel.outputIndex());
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

  /** Returns the slowest producer of each stage that follows marks. Any thread may call this. */
  public List<EventTimeProgress> getEventTimeProgress() {
    return marks == null ? List.of() : marks.getProgress();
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
    return runnersByStage.values().stream().mapToLong(StageRunner::countPendingUpdates).sum();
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

  /** Returns what a record for a stage can fill, which includes that stage's own calls. */
  private Set<Bounded> listInputLimits(String stageName) {
    Set<Bounded> limits = new LinkedHashSet<>(dependencies.getReachableOutputs(stageName));
    Optional.ofNullable(callsByStage.get(stageName)).ifPresent(limits::add);
    return limits;
  }

  private void addStage(Stage stage) {
    String name = stage.name();
    StageCode code = job.getCode(name);
    List<Emitter<Object>> outputs =
        IntStream.range(0, stage.outputs().size())
            .mapToObj(index -> createOutput(name, index))
            .toList();
    if (stage.kind() == StageKind.SOURCE) {
      sourceInputs.put(
          name, createSourceInput(stage, Codecs.normalize(code.outputCodecs().get(0)), outputs));
    } else if (stage.kind() == StageKind.SINK) {
      dependencies.getReachableOutputs(name).add(sinks.addSink(stage));
    } else {
      StageRunner runner = new StageRunner(stage, code, invocation, environment, outputs);
      if (runner.getOperator() instanceof DeduplicateOperator<?> operator
          && TypeChecker.hasArrivalOrder(plan.graph(), name)) {
        operator.trackGaps(runner);
      }
      if (runner.getOperator() instanceof AsyncOperator<?, ?, ?> operator) {
        AsyncCalls stageCalls = new AsyncCalls(name, runner, invocation, environment.getCallPort());
        operator.setScheduler(stageCalls);
        runner.getRecordCounts().put(RecordCount.PENDING_CALLS, stageCalls::getPendingCount);
        callsByStage.put(name, stageCalls);
        calls.addStage(stageCalls);
      }
      runnersByStage.put(name, runner);
      operatorsByStage.put(name, runner.getOperator());
    }
  }

  private ChainInput createSourceInput(
      Stage source, Codec<Object> codec, List<Emitter<Object>> outputs) {
    SourceDecoding decoding = SourceDecoding.create(plan, source, codec, outputs, invocation);
    return createInput(source.name(), decoding.codec(), decoding.target());
  }

  private ChainInput createInput(String stageName, Codec<Object> codec, Emitter<Object> target) {
    Set<Bounded> limits = listInputLimits(stageName);
    return new ChainInput(
        stageName,
        invocation,
        environment,
        codec,
        target,
        () -> StageDependencies.hasCapacity(limits));
  }

  /** Returns an emitter that reaches every consumer of one output. */
  private Emitter<Object> createOutput(String stageName, int outputIndex) {
    Predicate<Channel> isConsumer =
        channel -> channel.fromStage().equals(stageName) && channel.outputIndex() == outputIndex;
    List<Emitter<Object>> consumers = new ArrayList<>();
    for (Channel channel : chain.fusedChannels()) {
      if (isConsumer.test(channel)) {
        consumers.add(createFusedReceiver(channel));
        dependencies.getReachableOutputs(stageName).addAll(listInputLimits(channel.toStage()));
      }
    }
    for (ChannelPlan outbound : chain.outboundChannels()) {
      if (isConsumer.test(outbound.channel())) {
        ChainOutput output = environment.getChannelOutput(outbound);
        outputsByChannelId.put(outbound.id(), output);
        if (outbound.routing() == Routing.BROADCAST) {
          output = new BroadcastOutput(output, getReceivers(outbound));
        }
        consumers.add(
            new ChannelWriters(plan, job, environment, rangeIndex, invocation)
                .createWriter(
                    outbound, getCodec(outbound.channel()), output, getReceivers(outbound)));
        dependencies.getReachableOutputs(stageName).add(output);
      }
    }
    return consumers.stream().reduce(CheckedEmitter.Pair::new).orElse(record -> {});
  }

  private Emitter<Object> createFusedReceiver(Channel channel) {
    // A sink encodes at once, and a source's only consumer gets a newly decoded record.
    boolean isUnshared =
        sinks.hasSink(channel.toStage())
            || (plan.graph().getStage(channel.fromStage()).kind() == StageKind.SOURCE
                && plan.graph().getChannelsFrom(channel.fromStage()).size() == 1);
    Emitter<Object> receiver = createReceiver(channel);
    if (isUnshared) {
      return receiver;
    }
    boolean isChecked =
        plan.options().checksRecords()
            || plan.graph().getStage(channel.fromStage()).findDeadLetterIndex() >= 0;
    return isChecked
        ? FUSED_EMITTERS.createInstance(receiver, 0, getCodec(channel), receiver)
        : CopyingEmitter.wrapIfMutable(getCodec(channel), receiver);
  }

  private Emitter<Object> createReceiver(Channel channel) {
    return sinks.hasSink(channel.toStage())
        ? sinks.createWriter(channel.toStage(), partition)
        : Objects.requireNonNull(runnersByStage.get(channel.toStage()))
            .createInput(channel.inputIndex(), keySendersByChannel.get(channel));
  }

  private Receivers getReceivers(ChannelPlan outbound) {
    return receiversByChannelId.computeIfAbsent(
        outbound.id(),
        id -> new Receivers(environment.getRangeMap(plan.getChain(outbound.toGroupId()))));
  }
}
