package dev.gtflow.api.library;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.MetricCounter;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.Output;
import dev.gtflow.api.state.KeyedState;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.util.ArrayList;
import java.util.List;

/** Tracks an operator's states, and shares the stage's one timer between it and expiry. */
final class ExpiringContext<K> implements KeyedContext<K> {
  private enum Field {
    EXPIRY_MILLIS,
    HAS_USER_TIMER,
    /** Unused, but part of the stored rows. */
    IS_RESUME_PENDING
  }

  private final KeyedContext<K> delegate;
  private final long timeToLiveMillis;
  private final RowState<Field> row;
  private final List<KeyedState> states = new ArrayList<>();

  ExpiringContext(KeyedContext<K> delegate, long timeToLiveMillis) {
    this.delegate = delegate;
    this.timeToLiveMillis = timeToLiveMillis;
    this.row = trackState(delegate.getRowState("state-expiry", Field.class));
  }

  void extendLifetime() {
    long previousExpiryMillis = row.get(Field.EXPIRY_MILLIS);
    long nowMillis = getCurrentTimeMillis();
    boolean hasTimer = delegate.hasTimer();
    if (!hasTimer && previousExpiryMillis != 0 && previousExpiryMillis <= nowMillis) {
      // A dead-lettered callback left the key without the timer that would have cleared it.
      clearUnlessResumePending();
    }
    row.set(Field.EXPIRY_MILLIS, Windows.computeDeadlineMillis(nowMillis, timeToLiveMillis));
    if (!hasTimer) {
      cancelTimer();
    } else if (previousExpiryMillis == 0) {
      // The operator set it before an upgrade added expiry.
      row.set(Field.HAS_USER_TIMER, 1);
    } else if (row.get(Field.EXPIRY_MILLIS) < previousExpiryMillis) {
      // An upgrade has shortened the time to live.
      scheduleTimer();
    }
  }

  void handleTimer(Operator operator, long timeMillis) {
    if (startMissingLifetime() || row.get(Field.HAS_USER_TIMER) != 0) {
      cancelTimer();
      operator.onTimer(timeMillis);
    } else if (timeMillis < row.get(Field.EXPIRY_MILLIS)) {
      scheduleTimer();
    } else {
      clearUnlessResumePending();
    }
  }

  void handleResume(Operator operator) {
    startMissingLifetime();
    operator.onResume();
    scheduleTimer();
  }

  @Override
  public void setTimer(long timeMillis) {
    row.set(Field.HAS_USER_TIMER, 1);
    delegate.setTimer(timeMillis);
  }

  @Override
  public void cancelTimer() {
    row.set(Field.HAS_USER_TIMER, 0);
    scheduleTimer();
  }

  @Override
  public void resumeLater() {
    delegate.resumeLater();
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
  public <F extends Enum<F>> RowState<F> getRowState(String name, Class<F> fields) {
    return trackState(delegate.getRowState(name, fields));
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
  public boolean hasTimer() {
    return row.get(Field.HAS_USER_TIMER) != 0 && delegate.hasTimer();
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

  /** Returns whether the key's state was from before an upgrade added expiry. */
  private boolean startMissingLifetime() {
    boolean hasNoLifetime = row.get(Field.EXPIRY_MILLIS) == 0;
    if (hasNoLifetime) {
      extendLifetime();
    }
    return hasNoLifetime;
  }

  private void clearUnlessResumePending() {
    if (!isResumePending()) {
      states.forEach(KeyedState::clear);
    }
  }

  /** Uses the timer for expiry, unless the operator is using it. */
  private void scheduleTimer() {
    if (row.get(Field.HAS_USER_TIMER) == 0) {
      delegate.setTimer(row.get(Field.EXPIRY_MILLIS));
    }
  }

  private <S extends KeyedState> S trackState(S state) {
    states.add(state);
    return state;
  }
}
