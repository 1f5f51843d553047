package dev.gtflow.api;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.internal.operator.VersionTable;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Runs an operator's factory without a runtime, to record the state that it declares. */
final class DeclarationContext implements KeyedContext<Object>, InternalStates {
  private final String stageName;
  private final List<Stage.OutputPort> outputs;
  private final List<StateSpec> states = new ArrayList<>();

  private DeclarationContext(String stageName, List<Stage.OutputPort> outputs) {
    this.stageName = stageName;
    this.outputs = outputs;
  }

  static List<StateSpec> collectStates(
      String stageName,
      List<Stage.OutputPort> outputs,
      Function<KeyedContext<Object>, Operator> factory) {
    DeclarationContext context = new DeclarationContext(stageName, outputs);
    requireNonNull(factory.apply(context), "the operator factory returned null");
    return List.copyOf(context.states);
  }

  @Override
  public <T> Emitter<T> getEmitter(Output<T> output) {
    if (!outputs.contains(new Stage.OutputPort(output.name(), output.codec().getSchema()))) {
      throw new IllegalArgumentException(
          "stage \"%s\" emits to undeclared output \"%s\"; add it to the arguments of process"
              .formatted(stageName, output.name()));
    }
    return record -> {
      throw createUsageException("emit");
    };
  }

  @Override
  public MetricCounter getCounter(String name) {
    return amount -> {};
  }

  @Override
  @SuppressWarnings("unchecked") // The handle never returns a value.
  public <T> ValueState<T> getValueState(String name, Codec<T> codec) {
    return declareState(ValueState.class, name, StateSpec.Kind.VALUE, codec);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> ListState<T> getListState(String name, Codec<T> elementCodec) {
    return declareState(ListState.class, name, StateSpec.Kind.LIST, elementCodec);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <M, V> MapState<M, V> getMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec) {
    return declareState(MapState.class, name, StateSpec.Kind.MAP, keyCodec, valueCodec);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <M, V> OrderedMapState<M, V> getOrderedMapState(
      String name, Codec<M> idCodec, Codec<V> valueCodec) {
    return declareState(
        OrderedMapState.class, name, StateSpec.Kind.ORDERED_MAP, Codecs.LONG, idCodec, valueCodec);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <F extends Enum<F>> RowState<F> getRowState(String name, Class<F> fields) {
    return declareState(RowState.class, name, StateSpec.Kind.ROW, Codecs.ofEnum(fields));
  }

  @Override
  public boolean checkStoredRecord(int inputIndex, Object record) {
    return true;
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> ValueState<T> getInternalValue(String name, Codec<T> codec) {
    return createHandle(ValueState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <T> ListState<T> getInternalList(String name, Codec<T> elementCodec) {
    return createHandle(ListState.class);
  }

  @Override
  @SuppressWarnings("unchecked")
  public <V> VersionTable<V> getVersionTable(String name, Codec<V> codec) {
    return createHandle(VersionTable.class);
  }

  @Override
  public KeyedTimer getTimer(String name, LongConsumer onTimer) {
    return declareState(KeyedTimer.class, name, StateSpec.Kind.TIMER);
  }

  @Override
  public IdleTimer getIdleTimer(String name, Duration timeout, Runnable onIdle) {
    if (timeout.toMillis() < 1) {
      throw new IllegalArgumentException("timeout " + timeout + " must be at least 1 ms");
    }
    return declareState(IdleTimer.class, name, StateSpec.Kind.IDLE_TIMER);
  }

  @Override
  public MetricCounter getRecordCount(String name) {
    return declareState(MetricCounter.class, name, StateSpec.Kind.RECORD_COUNT);
  }

  @Override
  public Object getKey() {
    throw createUsageException("getKey");
  }

  @Override
  public long getCurrentTimeMillis() {
    throw createUsageException("getCurrentTimeMillis");
  }

  @Override
  public KeyedTimer getDefaultTimer() {
    return createHandle(KeyedTimer.class);
  }

  @Override
  public void runIsolated(Runnable action, Supplier<String> description) {
    throw createUsageException("runIsolated");
  }

  @Override
  public boolean isResumePending() {
    throw createUsageException("isResumePending");
  }

  @Override
  public boolean shouldYield() {
    throw createUsageException("shouldYield");
  }

  @Override
  public void resumeLater() {
    throw createUsageException("resumeLater");
  }

  private <S> S declareState(
      Class<S> handleType, String name, StateSpec.Kind kind, Codec<?>... codecs) {
    states.add(new StateSpec(name, kind, Stream.of(codecs).map(Codec::getSchema).toList()));
    return createHandle(handleType);
  }

  private <S> S createHandle(Class<S> handleType) {
    return handleType.cast(
        Proxy.newProxyInstance(
            handleType.getClassLoader(),
            new Class<?>[] {handleType},
            (proxy, method, arguments) -> {
              throw createUsageException(method.getName());
            }));
  }

  private IllegalArgumentException createUsageException(String methodName) {
    return new IllegalArgumentException(
        "the operator factory of stage \"%s\" calls %s, which is valid only while a record is processed"
            .formatted(stageName, methodName));
  }
}
