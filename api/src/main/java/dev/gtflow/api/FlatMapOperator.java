package dev.gtflow.api;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import java.util.function.BiConsumer;

/**
 * Lets a function emit any number of results for each record. Each function class gets a copy of
 * this class.
 */
final class FlatMapOperator<T, R> implements OneInputOperator<T> {
  private final BiConsumer<? super T, Emitter<R>> function;
  private final Emitter<R> emitter;

  FlatMapOperator(BiConsumer<? super T, Emitter<R>> function, Emitter<R> emitter) {
    this.function = function;
    this.emitter = emitter;
  }

  @Override
  public void process(T record) {
    function.accept(record, emitter);
  }
}
