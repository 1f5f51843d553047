package dev.gtflow.api;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import java.util.function.Function;

/**
 * Emits the result of a function for each record. Each function class gets a copy of this class.
 */
final class MapOperator<T, R> implements OneInputOperator<T> {
  private final Function<? super T, ? extends R> function;
  private final Emitter<R> emitter;

  MapOperator(Function<? super T, ? extends R> function, Emitter<R> emitter) {
    this.function = function;
    this.emitter = emitter;
  }

  @Override
  public void process(T record) {
    emitter.emit(function.apply(record));
  }
}
