package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.state.ValueState;
import java.util.function.BinaryOperator;

/** Combines each record with its key's running value, and emits the result. */
public final class ReduceOperator<T> implements OneInputOperator<T> {
  private final ValueState<T> runningValue;
  private final Emitter<T> emitter;
  private final Codec<T> codec;
  private final BinaryOperator<T> reducer;
  private final boolean emitsChangesOnly;

  /** With {@code emitsChangesOnly}, a repeat that an idempotent reducer absorbs emits nothing. */
  public ReduceOperator(
      KeyedContext<?> context,
      Emitter<T> emitter,
      Codec<T> codec,
      BinaryOperator<T> reducer,
      boolean emitsChangesOnly) {
    this.runningValue = context.getValueState("value", codec);
    this.emitter = emitter;
    this.codec = codec;
    this.reducer = reducer;
    this.emitsChangesOnly = emitsChangesOnly;
  }

  @Override
  public void process(T record) {
    T previous = runningValue.get();
    T next =
        previous == null
            ? record
            : reducer.apply(emitsChangesOnly ? codec.copy(previous) : previous, record);
    if (emitsChangesOnly && previous != null && isSameValue(previous, next)) {
      return;
    }
    runningValue.set(next);
    emitter.emit(next);
  }

  /** A record's {@code equals} may ignore components, and compares byte arrays by identity. */
  @SuppressWarnings("ReferenceEquality") // A reducer usually returns one of its arguments.
  private boolean isSameValue(T previous, T next) {
    return previous == next || Encodings.areEqual(codec, previous, next);
  }
}
