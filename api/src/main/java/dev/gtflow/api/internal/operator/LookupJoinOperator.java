package dev.gtflow.api.internal.operator;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.internal.graph.StateSpec;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.KeyedContext;
import dev.gtflow.api.operator.TwoInputOperator;
import dev.gtflow.api.state.ValueState;
import java.util.Optional;
import java.util.function.BiFunction;

/** Joins each record of the first input with its key's latest record of the second. */
public final class LookupJoinOperator<T, U, R> implements TwoInputOperator<T, U> {
  private final ValueState<U> latestRow;
  private final Emitter<R> emitter;
  private final BiFunction<? super T, Optional<U>, ? extends R> joiner;

  public LookupJoinOperator(
      KeyedContext<?> context,
      Emitter<R> emitter,
      Codec<U> tableCodec,
      BiFunction<? super T, Optional<U>, ? extends R> joiner) {
    this.latestRow = context.getValueState(StateSpec.LOOKUP_TABLE_NAME, tableCodec);
    this.emitter = emitter;
    this.joiner = joiner;
  }

  @Override
  public void processFirst(T record) {
    emitter.emit(joiner.apply(record, Optional.ofNullable(latestRow.get())));
  }

  @Override
  public void processSecond(U row) {
    latestRow.set(row);
  }
}
