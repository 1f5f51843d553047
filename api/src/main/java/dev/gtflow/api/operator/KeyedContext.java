package dev.gtflow.api.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.state.ListState;
import dev.gtflow.api.state.MapState;
import dev.gtflow.api.state.RowState;
import dev.gtflow.api.state.ValueState;

/**
 * The context of a keyed stage. State handles are requested in the operator's factory and always
 * refer to the key of the current invocation. State is identified by stage name and state name.
 */
public interface KeyedContext<K> extends StageContext {
  <T> ValueState<T> getValueState(String name, Codec<T> codec);

  <T> ListState<T> getListState(String name, Codec<T> elementCodec);

  <M, V> MapState<M, V> getMapState(String name, Codec<M> keyCodec, Codec<V> valueCodec);

  /** Returns state with one {@code long} for each constant of {@code fields}. */
  <F extends Enum<F>> RowState<F> getRowState(String name, Class<F> fields);

  /** Returns the key of the current invocation. */
  K getKey();

  /** Returns the wall-clock time, which timers use, in milliseconds since the Unix epoch. */
  long getCurrentTimeMillis();

  /** Sets the current key's one checkpointed timer in this stage, replacing any earlier one. */
  void setTimer(long timeMillis);

  void cancelTimer();

  /** Returns whether the current key has a timer that has not fired. */
  boolean hasTimer();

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
