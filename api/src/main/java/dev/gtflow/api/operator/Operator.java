package dev.gtflow.api.operator;

/**
 * The user code of one stage in one task. A factory creates it from a {@link StageContext} or
 * {@link KeyedContext}, from which it takes its emitters and state handles. All calls come from one
 * thread. Only keyed state survives a failure; fields do not.
 */
public interface Operator {
  /** Called for a key when the time given to {@link KeyedContext#setTimer} has passed. */
  default void onTimer(long timeMillis) {
    throw new UnsupportedOperationException(
        "an operator that calls setTimer must override onTimer");
  }

  /** Called for a key after {@link KeyedContext#resumeLater}, once the outputs have capacity. */
  default void onResume() {
    throw new UnsupportedOperationException(
        "an operator that calls resumeLater must override onResume");
  }
}
