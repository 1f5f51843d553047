package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.operator.InternalStates;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The context of an operator that runs in event time. Its clock is the time of the present event or
 * timer, and its emitters give that time to their records.
 */
final class EventTimeContext<K> implements KeyedContext<K> {
  private enum Field {
    IS_SET,
    DEADLINE_MILLIS
  }

  /** The stage's own timer finds the keys with work, so these need no order across keys. */
  private final class RowTimer implements IdleTimer {
    final RowState<Field> row;
    final long timeoutMillis;
    final LongConsumer callback;

    RowTimer(String name, long timeoutMillis, LongConsumer callback) {
      row = stage.getRowState(name, Field.class);
      this.timeoutMillis = timeoutMillis;
      this.callback = callback;
    }

    @Override
    public void set(long timeMillis) {
      row.set(Field.IS_SET, 1);
      row.set(Field.DEADLINE_MILLIS, Math.max(timeMillis, outputTimeMillis + 1));
    }

    @Override
    public void restart() {
      set(Math.addExact(nowMillis, timeoutMillis));
    }

    @Override
    public void cancel() {
      row.clear();
    }

    @Override
    public boolean isSet() {
      return row.get(Field.IS_SET) != 0;
    }

    @Override
    public long getTimeMillis() {
      return isSet() ? row.get(Field.DEADLINE_MILLIS) : Long.MAX_VALUE;
    }
  }

  private final KeyedContext<K> stage;
  private final List<RowTimer> timers = new ArrayList<>();
  private long nowMillis;
  private long outputTimeMillis;
  private long outputDelayMillis;

  EventTimeContext(KeyedContext<K> stage, LongConsumer onDefaultTimer) {
    this.stage = stage;
    addTimer("default-event-timer", 0, onDefaultTimer);
  }

  InternalStates getInternalStates() {
    return (InternalStates) stage;
  }

  /** Dates all output earlier. The stage's {@code WindowSpec} must delay its marks as much. */
  void setOutputDelayMillis(long millis) {
    outputDelayMillis = millis;
  }

  void beginEvent(long timeMillis) {
    nowMillis = timeMillis;
    outputTimeMillis = timeMillis;
  }

  long getNextDeadlineMillis() {
    return findNextTimer().getTimeMillis();
  }

  /** Returns the selected key's latest deadline, or {@link Long#MIN_VALUE}. */
  long getLastDeadlineMillis() {
    return timers.stream()
        .mapToLong(RowTimer::getTimeMillis)
        .filter(millis -> millis != Long.MAX_VALUE)
        .max()
        .orElse(Long.MIN_VALUE);
  }

  /** A timer ends the interval before its deadline, so its output belongs to that interval. */
  void fireNextTimer() {
    RowTimer timer = findNextTimer();
    nowMillis = timer.getTimeMillis();
    outputTimeMillis = nowMillis - 1;
    timer.cancel();
    stage.runIsolated(
        () -> timer.callback.accept(nowMillis),
        () -> "key %s, timer at %s".formatted(getKey(), Instant.ofEpochMilli(nowMillis)));
  }

  @Override
  public KeyedTimer getTimer(String name, LongConsumer onTimer) {
    return addTimer(name, 0, onTimer);
  }

  @Override
  public IdleTimer getIdleTimer(String name, Duration timeout, Runnable onIdle) {
    return addTimer(name, EventTimes.toMillis("timeout", timeout, 1), deadline -> onIdle.run());
  }

  @Override
  public KeyedTimer getDefaultTimer() {
    return timers.get(0);
  }

  @Override
  public long getCurrentTimeMillis() {
    return nowMillis;
  }

  @Override
  public <T> Emitter<T> getEmitter(Output<T> output) {
    Emitter<Event<T>> events =
        stage.getEmitter(new Output<>(output.name(), new EventCodec<>(output.codec())));
    return record -> events.emit(new Event<>(outputTimeMillis - outputDelayMillis, record));
  }

  @Override
  public boolean shouldYield() {
    return false;
  }

  @Override
  public void resumeLater() {
    throw new UnsupportedOperationException(
        "resumeLater would make event-time results depend on timing; set a timer instead");
  }

  @Override
  public boolean isResumePending() {
    return false;
  }

  @Override
  public <T> ValueState<T> getValueState(String name, Codec<T> codec) {
    return stage.getValueState(name, codec);
  }

  @Override
  public <T> ListState<T> getListState(String name, Codec<T> elementCodec) {
    return stage.getListState(name, elementCodec);
  }

  @Override
  public <M, V> MapState<M, V> getMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec) {
    return stage.getMapState(name, keyCodec, valueCodec);
  }

  @Override
  public <M, V> OrderedMapState<M, V> getOrderedMapState(
      String name, Codec<M> idCodec, Codec<V> valueCodec) {
    return stage.getOrderedMapState(name, idCodec, valueCodec);
  }

  @Override
  public <F extends Enum<F>> RowState<F> getRowState(String name, Class<F> fields) {
    return stage.getRowState(name, fields);
  }

  @Override
  public MetricCounter getRecordCount(String name) {
    return stage.getRecordCount(name);
  }

  @Override
  public MetricCounter getCounter(String name) {
    return stage.getCounter(name);
  }

  @Override
  public void runIsolated(Runnable action, Supplier<String> description) {
    stage.runIsolated(action, description);
  }

  @Override
  public K getKey() {
    return stage.getKey();
  }

  private RowTimer addTimer(String name, long timeoutMillis, LongConsumer callback) {
    RowTimer timer = new RowTimer(name, timeoutMillis, callback);
    timers.add(timer);
    return timer;
  }

  private RowTimer findNextTimer() {
    RowTimer next = timers.get(0);
    for (RowTimer timer : timers) {
      next = timer.getTimeMillis() < next.getTimeMillis() ? timer : next;
    }
    return next;
  }
}
