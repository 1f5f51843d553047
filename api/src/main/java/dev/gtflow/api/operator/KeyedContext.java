package dev.gtflow.api.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.OrderedMapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;
import java.time.Duration;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * The context of a keyed stage. State handles are requested in the operator's factory and always
 * refer to the key of the current invocation. State is identified by stage name and state name.
 */
public interface KeyedContext<K> extends StageContext {
  <T> ValueState<T> getValueState(String name, Codec<T> codec);

  <T> ListState<T> getListState(String name, Codec<T> elementCodec);

  <M, V> MapState<M, V> getMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec);

  <M, V> OrderedMapState<M, V> getOrderedMapState(
      String name, Codec<M> idCodec, Codec<V> valueCodec);

  /** Returns state with one {@code long} for each constant of {@code fields}. */
  <F extends Enum<F>> RowState<F> getRowState(String name, Class<F> fields);

  /** Returns a timer that passes its deadline to {@code onTimer}, with the timer's key selected. */
  KeyedTimer getTimer(String name, LongConsumer onTimer);

  /** Returns a timer that calls {@code onIdle} for a key that has not restarted it in time. */
  IdleTimer getIdleTimer(String name, Duration timeout, Runnable onIdle);

  /** Returns the timer that every keyed stage has, which calls {@link Operator#onTimer}. */
  KeyedTimer getDefaultTimer();

  /**
   * Returns a checkpointed count of records that need an operator's attention, such as {@code
   * dropped}. It appears in {@code status}, in {@code flush} and in the metrics.
   */
  MetricCounter getRecordCount(String name);

  /**
   * Runs a part of the invocation that may fail alone. If the stage has dead letters and {@code
   * action} throws, only its effects are discarded, and the dead letter's record is {@code
   * description}.
   */
  void runIsolated(Runnable action, Supplier<String> description);

  /** Returns the key of the current invocation. */
  K getKey();

  /** Returns the cluster's time, which timers use, in milliseconds since the Unix epoch. */
  long getCurrentTimeMillis();

  /** Sets the {@linkplain #getDefaultTimer default timer}. */
  default void setTimer(long timeMillis) {
    getDefaultTimer().set(timeMillis);
  }

  default void cancelTimer() {
    getDefaultTimer().cancel();
  }

  default boolean hasTimer() {
    return getDefaultTimer().isSet();
  }

  /** Returns whether a long loop should call {@link #resumeLater} and return. */
  boolean shouldYield();

  /**
   * Requests {@link Operator#onResume} for the current key. The request is checkpointed and a flush
   * waits for it. More input for the key may be processed first.
   */
  void resumeLater();

  /** Returns whether the current key waits for {@link Operator#onResume}. */
  boolean isResumePending();
}
