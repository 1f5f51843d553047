package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.compile.ClassCopier;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.OperatorCallbacks;
import dev.gtflow.api.internal.operator.StateEditHandler;
import dev.gtflow.api.internal.operator.VersionTable;
import dev.gtflow.api.internal.plan.StageCode;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import dev.gtflow.runtime.state.CountColumn;
import dev.gtflow.runtime.state.TimerColumn;
import java.lang.invoke.MethodHandles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** One stage in one task: its operator, the context that the operator sees, and its timers. */
final class StageRunner implements KeyedContext<Object>, InternalStates {
  private static final ClassCopier<BufferedEmitter> INPUTS =
      new ClassCopier<>(MethodHandles.lookup(), StageInput.class);
  private static final ClassCopier<OneInputOperator<Object>> ADAPTERS =
      new ClassCopier<>(MethodHandles.lookup(), TwoInputAdapter.class);

  private final Stage stage;
  private final StageCode code;
  private final Invocation invocation;
  private final ChainEnvironment environment;
  private final List<Emitter<Object>> outputs;
  private final @Nullable DeadLetterGuard guard;
  private final StageTimers timers;
  private final StageMeter meter;
  private final StageProfiler.EntryPoint callbacks;
  private final @Nullable KeyedTimer defaultTimer;
  private final Map<String, LongSupplier> recordCountsByName = new LinkedHashMap<>();
  private final @Nullable TimerColumn resumptions;
  private final Operator operator;
  private final List<KeySenders> keySenders = new ArrayList<>();

  /** The default timer of an event-time stage, which marks fire instead of the clock. */
  private final @Nullable TimerColumn eventTimers;

  private long eventTimeMillis = Long.MIN_VALUE;
  private final UpdatePass updatePass;
  private final KeyUpdater keyUpdater;

  StageRunner(
      Stage stage,
      StageCode code,
      Invocation invocation,
      ChainEnvironment environment,
      List<Emitter<Object>> outputs) {
    this.stage = stage;
    this.code = code;
    this.invocation = invocation;
    this.environment = environment;
    this.outputs = outputs;
    guard = DeadLetterGuard.createIfDeclared(stage, invocation.store, outputs);
    timers = new StageTimers(environment);
    meter = invocation.profiler.getMeters().get(invocation.profiler.getStageIndex(stage.name()));
    callbacks = invocation.profiler.createEntryPoint(stage.name());
    eventTimers =
        stage.kind().usesEventTime()
            ? invocation.store.createTimers(StateNames.ofTimers(stage))
            : null;
    if (stage.kind() == StageKind.ASYNC) {
      defaultTimer = invocation.store.createTimers(StateNames.ofTimers(stage));
    } else {
      defaultTimer =
          stage.key().isEmpty() || eventTimers != null
              ? eventTimers
              : createTimer(StateNames.ofTimers(stage), this::fireDefaultTimer);
    }
    resumptions =
        stage.key().isEmpty()
            ? null
            : invocation.store.createTimers(StateNames.ofResumptions(stage));
    try {
      operator = Objects.requireNonNull(code.operatorFactory()).apply(this);
    } catch (Exception | Error e) {
      throw invocation.recordFailure(stage.name(), "(none, in its factory)", e);
    }

    updatePass =
        new UpdatePass(
            invocation.store,
            StateNames.ofState(stage, "#update-pass"),
            environment.getDeploymentId(),
            invocation.hashRange);
    keyUpdater = new KeyUpdater(operator, updatePass, invocation.store, this::runCallback);
    if (operator instanceof StateEditHandler handler) {
      invocation.store.setEditHandler(stage.name(), handler);
    }
    if (stage.kind() == StageKind.REORDER) {
      String stateName = StateNames.ofState(stage, StateSpec.HELD_RECORDS_NAME);
      recordCountsByName.put("held", () -> invocation.store.getMapSize(stateName));
    }
  }

  @SuppressWarnings("unchecked") // The type checker has matched the element types.
  Emitter<Object> createInput(int inputIndex, @Nullable KeySenders senders) {
    OneInputOperator<Object> input =
        stage.inputs().size() == 1
            ? (OneInputOperator<Object>) operator
            : ADAPTERS.createInstance(operator, inputIndex, operator, inputIndex);
    OneInputOperator<Object> prefetchingInput =
        OperatorCallbacks.hasPrefetch(operator) ? input : null;
    if (senders != null) {
      keySenders.add(senders);
      input = senders.wrapOperator(input);
    }
    BufferedEmitter emitter =
        INPUTS.createInstance(
            operator,
            inputIndex,
            stage.name(),
            invocation,
            applyGuard(input, code.inputCodecs().get(inputIndex)),
            prefetchingInput,
            senders,
            code,
            inputIndex);
    if (stage.key().isPresent()) {
      invocation.addBufferedInput(emitter);
    }
    return guard == null ? emitter : guard.wrapInput(invocation, code, inputIndex, emitter);
  }

  Operator getOperator() {
    return operator;
  }

  UpdatePass getUpdatePass() {
    return updatePass;
  }

  KeyUpdater getKeyUpdater() {
    return keyUpdater;
  }

  StageTimers getTimers() {
    return timers;
  }

  StageMeter getMeter() {
    return meter;
  }

  /** Publishes since when the events and timers before {@code inputMillis} have been due. */
  void updateEventTimeWait(long inputMillis) {
    if (eventTimers != null) {
      meter.updateEventTime(inputMillis, eventTimers.getNextDeadline(), environment.nowNanos());
    }
  }

  Map<String, LongSupplier> getRecordCounts() {
    return recordCountsByName;
  }

  boolean hasResumptions() {
    return !keyUpdater.isComplete()
        || (resumptions != null && resumptions.getNextDeadline() != Long.MAX_VALUE);
  }

  void setEventTimeMillis(long timeMillis) {
    eventTimeMillis = timeMillis;
  }

  boolean hasEventTimer(long limitMillis) {
    return eventTimers != null
        && eventTimers.getNextDeadline() <= Math.min(limitMillis, Long.MAX_VALUE - 1);
  }

  /** Returns the earliest deadline in event time, or {@link Long#MAX_VALUE}. */
  long getNextEventTimerMillis() {
    return eventTimers == null ? Long.MAX_VALUE : eventTimers.getNextDeadline();
  }

  /** With {@code keepsTimeOrder}, the key works only until the next key is due. */
  boolean tryFireEventTimer(long limitMillis, boolean keepsTimeOrder) {
    boolean isDue =
        hasEventTimer(limitMillis)
            && Objects.requireNonNull(eventTimers).trySelectDueKey(limitMillis);
    if (isDue) {
      long endMillis =
          keepsTimeOrder ? Math.min(limitMillis, getNextEventTimerMillis()) : limitMillis;
      runCallback(() -> operator.onTimer(endMillis));
    }
    return isDue;
  }

  /** Cancels the default timers of a {@code mapAsync} stage, and returns their encoded keys. */
  List<byte[]> takeTimerKeys() {
    List<byte[]> keys = new ArrayList<>();
    while (((TimerColumn) getDefaultTimer()).trySelectDueKey(Long.MAX_VALUE - 1)) {
      keys.add(invocation.store.copyCurrentKey());
    }
    return keys;
  }

  boolean tryResume() {
    if (keyUpdater.updateKeys()) {
      return true;
    }
    boolean isDue =
        hasResumptions() && Objects.requireNonNull(resumptions).trySelectDueKey(Long.MAX_VALUE);
    if (isDue) {
      runCallback(operator::onResume);
    }
    return isDue;
  }

  @Override
  @SuppressWarnings("unchecked") // The output's codec was declared with the stage.
  public <T> Emitter<T> getEmitter(Output<T> output) {
    int index = stage.findOutputIndex(output.name());
    if (index < 0) {
      throw new IllegalArgumentException(
          "stage \"" + stage.name() + "\" does not declare output \"" + output.name() + "\"");
    }
    return (Emitter<T>)
        (guard == null
            ? outputs.get(index)
            : guard.wrapEmitter(outputs.get(index), code.outputCodecs().get(index)));
  }

  @Override
  public MetricCounter getCounter(String name) {
    return environment.getCounter(stage.name(), name);
  }

  @Override
  public <T> ValueState<T> getValueState(String name, Codec<T> codec) {
    return invocation.store.createValueState(StateNames.ofState(stage, name), codec);
  }

  @Override
  public <T> ListState<T> getListState(String name, Codec<T> elementCodec) {
    return invocation.store.createListState(StateNames.ofState(stage, name), elementCodec);
  }

  @Override
  public <M, V> MapState<M, V> getMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec) {
    return invocation.store.createMapState(StateNames.ofState(stage, name), keyCodec, valueCodec);
  }

  @Override
  public <M, V> OrderedMapState<M, V> getOrderedMapState(
      String name, Codec<M> idCodec, Codec<V> valueCodec) {
    return invocation.store.createOrderedMapState(
        StateNames.ofState(stage, name), idCodec, valueCodec);
  }

  @Override
  public <F extends Enum<F>> RowState<F> getRowState(String name, Class<F> fields) {
    return invocation.store.createRowState(StateNames.ofState(stage, name), fields);
  }

  @Override
  public boolean checkStoredRecord(int inputIndex, Object record) {
    boolean hasCurrentKey = hasActiveKey(inputIndex, record);
    if (!hasCurrentKey) {
      invocation.markKeyObsolete();
    }
    return hasCurrentKey;
  }

  private boolean hasActiveKey(int inputIndex, Object record) {
    try {
      return invocation.isActiveKey(
          code.keySelectors().get(inputIndex).apply(record),
          Objects.requireNonNull(code.keyCodec()));
    } catch (RuntimeException e) {
      // The selector accepted this record when it arrived, so it has changed.
      return false;
    }
  }

  @Override
  public <T> ValueState<T> getInternalValue(String name, Codec<T> codec) {
    return invocation
        .store
        .getInternalColumns()
        .createValue(StateNames.ofState(stage, name), codec);
  }

  @Override
  public <T> ListState<T> getInternalList(String name, Codec<T> elementCodec) {
    return invocation
        .store
        .getInternalColumns()
        .createList(StateNames.ofState(stage, name), elementCodec);
  }

  @Override
  public <V> VersionTable<V> getVersionTable(String name, Codec<V> codec) {
    return invocation
        .store
        .getInternalColumns()
        .createTable(StateNames.ofState(stage, name), codec);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // An equal codec merely costs a decoding.
  public Object getKey() {
    Object key = invocation.getActiveKey();
    return invocation.activeKeyCodec == code.keyCodec() ? key : decodeKey();
  }

  @Override
  public long getCurrentTimeMillis() {
    if (eventTimers != null) {
      return eventTimeMillis;
    }
    invocation.hasExposedClock = true;
    return environment.getCurrentTimeMillis();
  }

  @Override
  public KeyedTimer getDefaultTimer() {
    return Objects.requireNonNull(defaultTimer);
  }

  @Override
  public KeyedTimer getTimer(String name, LongConsumer onTimer) {
    return createTimer(StateNames.ofState(stage, name), onTimer);
  }

  @Override
  public IdleTimer getIdleTimer(String name, Duration timeout, Runnable onIdle) {
    return timers.addIdleTimer(
        invocation.store.createIdleTimers(
            StateNames.ofState(stage, name), timeout.toMillis(), () -> invocation.sliceTimeMillis),
        () -> runCallback(onIdle));
  }

  @Override
  public MetricCounter getRecordCount(String name) {
    CountColumn count = invocation.store.createCount(StateNames.ofState(stage, name));
    recordCountsByName.put(name, count::getTotal);
    return count;
  }

  @Override
  public void runIsolated(Runnable action, Supplier<String> description) {
    if (guard == null) {
      action.run();
    } else {
      guard.runIsolated(action, description);
    }
  }

  @Override
  public boolean isResumePending() {
    return Objects.requireNonNull(resumptions).isSet();
  }

  @Override
  public boolean shouldYield() {
    return invocation.shouldYield();
  }

  @Override
  public void resumeLater() {
    Objects.requireNonNull(resumptions).setLast();
  }

  private KeyedTimer createTimer(String columnName, LongConsumer onTimer) {
    ClockTimer timer =
        new ClockTimer(
            invocation,
            columnName,
            environment.getClock(),
            timeMillis -> runCallback(() -> onTimer.accept(timeMillis)));
    timers.addTimer(timer.getColumn(), timer::fireOrPostpone);
    return timer;
  }

  private void fireDefaultTimer(long timeMillis) {
    operator.onTimer(timeMillis);
  }

  /** Runs {@code callback} as an invocation for the selected key. */
  void runCallback(Runnable callback) {
    callbacks.beginWork(invocation.sliceTimeMillis);
    Object key = decodeKey();
    invocation.activateKeys(new Object[] {key}, Objects.requireNonNull(code.keyCodec()));
    try {
      applyGuard(unused -> callback.run(), Objects.requireNonNull(code.keyCodec())).process(key);
    } catch (Exception | Error e) {
      throw invocation.recordFailure(stage.name(), "(none, in a callback for key " + key + ")", e);
    }
    keySenders.forEach(KeySenders::clearIfUnused);
    invocation.deactivateKeys();
    callbacks.endWork(1);
    invocation.throwIfFailed();
  }

  /**
   * Runs {@code action} for a row of a broadcast table, whose exception becomes a dead letter if
   * the stage has those. Every task gets the row, so only one {@code emitsDeadLetter}.
   */
  void processRow(Object row, Runnable action, boolean emitsDeadLetter) {
    try {
      action.run();
    } catch (Exception | Error e) {
      if (guard == null || !(e instanceof Exception failure)) {
        throw invocation.recordFailure(stage.name(), row, e);
      }
      if (emitsDeadLetter) {
        guard.emitUnkeyedDeadLetter(invocation, failure, code.inputCodecs().get(1), row);
      }
    }
  }

  private Object decodeKey() {
    byte[] encodedKey = invocation.store.copyCurrentKey();
    return Objects.requireNonNull(code.keyCodec()).decode(encodedKey, 0, encodedKey.length);
  }

  private OneInputOperator<Object> applyGuard(OneInputOperator<Object> input, Codec<Object> codec) {
    return guard == null ? input : guard.wrapOperator(input, codec);
  }
}
