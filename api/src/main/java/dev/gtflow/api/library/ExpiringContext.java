package dev.gtflow.api.library;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.KeyedState;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/** Tracks the states and timers that an operator requests, and clears the states of idle keys. */
final class ExpiringContext<K> implements KeyedContext<K> {
  /** The row of keys that an earlier release wrote, when expiry shared the default timer. */
  private enum Field {
    EXPIRY_MILLIS,
    HAS_USER_TIMER,
    IS_RESUME_PENDING
  }

  private final KeyedContext<K> delegate;
  private final RowState<Field> legacyRow;
  private final IdleTimer expiryTimer;
  private final List<KeyedState> states = new ArrayList<>();
  private final List<KeyedTimer> timers = new ArrayList<>();

  ExpiringContext(KeyedContext<K> delegate, Duration timeToLive) {
    this.delegate = delegate;
    legacyRow = delegate.getRowState("state-expiry", Field.class);
    expiryTimer = delegate.getIdleTimer("state-expiry-timer", timeToLive, this::expireKey);
    timers.add(delegate.getDefaultTimer());
  }

  void extendLifetime() {
    migrateKey();
    expiryTimer.restart();
  }

  /** Returns whether the default timer is set, and not as an earlier release's expiry timer. */
  boolean hasOperatorTimer() {
    return delegate.getDefaultTimer().isSet() && legacyRow.get(Field.EXPIRY_MILLIS) == 0;
  }

  void handleDefaultTimer(Operator operator, long timeMillis) {
    if (!migrateKey()) {
      runCallback(() -> operator.onTimer(timeMillis));
    }
  }

  /** A key from before an upgrade added expiry has no lifetime yet. */
  void runCallback(Runnable callback) {
    migrateKey();
    if (!expiryTimer.isSet()) {
      expiryTimer.restart();
    }
    callback.run();
  }

  @Override
  public KeyedTimer getTimer(String name, LongConsumer onTimer) {
    return trackTimer(
        delegate.getTimer(name, timeMillis -> runCallback(() -> onTimer.accept(timeMillis))));
  }

  @Override
  public IdleTimer getIdleTimer(String name, Duration timeout, Runnable onIdle) {
    return trackTimer(delegate.getIdleTimer(name, timeout, () -> runCallback(onIdle)));
  }

  @Override
  public <T> ValueState<T> getValueState(String name, Codec<T> codec) {
    return trackState(delegate.getValueState(name, codec));
  }

  @Override
  public <T> ListState<T> getListState(String name, Codec<T> elementCodec) {
    return trackState(delegate.getListState(name, elementCodec));
  }

  @Override
  public <M, V> MapState<M, V> getMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec) {
    return trackState(delegate.getMapState(name, keyCodec, valueCodec));
  }

  @Override
  public <M, V> OrderedMapState<M, V> getOrderedMapState(
      String name, Codec<M> idCodec, Codec<V> valueCodec) {
    return trackState(delegate.getOrderedMapState(name, idCodec, valueCodec));
  }

  @Override
  public <F extends Enum<F>> RowState<F> getRowState(String name, Class<F> fields) {
    return trackState(delegate.getRowState(name, fields));
  }

  @Override
  public KeyedTimer getDefaultTimer() {
    return delegate.getDefaultTimer();
  }

  @Override
  public MetricCounter getRecordCount(String name) {
    return delegate.getRecordCount(name);
  }

  @Override
  public void runIsolated(Runnable action, Supplier<String> description) {
    delegate.runIsolated(action, description);
  }

  @Override
  public K getKey() {
    return delegate.getKey();
  }

  @Override
  public long getCurrentTimeMillis() {
    return delegate.getCurrentTimeMillis();
  }

  @Override
  public void resumeLater() {
    delegate.resumeLater();
  }

  @Override
  public boolean isResumePending() {
    return delegate.isResumePending();
  }

  @Override
  public boolean shouldYield() {
    return delegate.shouldYield();
  }

  @Override
  public <T> Emitter<T> getEmitter(Output<T> output) {
    return delegate.getEmitter(output);
  }

  @Override
  public MetricCounter getCounter(String name) {
    return delegate.getCounter(name);
  }

  /** No idle timer fires while a resumption is pending, so only timers can defer expiry. */
  private void expireKey() {
    timers.stream()
        .filter(KeyedTimer::isSet)
        .mapToLong(
            timer ->
                Math.max(
                    timer.getTimeMillis(),
                    timer instanceof IdleTimer ? getCurrentTimeMillis() + 1 : 0))
        .min()
        .ifPresentOrElse(expiryTimer::set, () -> states.forEach(KeyedState::clear));
  }

  /** Moves a legacy deadline to the expiry timer, and returns whether it had the default timer. */
  private boolean migrateKey() {
    long expiryMillis = legacyRow.get(Field.EXPIRY_MILLIS);
    if (expiryMillis == 0) {
      return false;
    }
    boolean hadDefaultTimer = legacyRow.get(Field.HAS_USER_TIMER) == 0;
    if (hadDefaultTimer) {
      cancelTimer();
    }
    legacyRow.clear();
    expiryTimer.set(expiryMillis);
    return hadDefaultTimer;
  }

  private <S extends KeyedState> S trackState(S state) {
    states.add(state);
    return state;
  }

  private <T extends KeyedTimer> T trackTimer(T timer) {
    timers.add(timer);
    return timer;
  }
}
