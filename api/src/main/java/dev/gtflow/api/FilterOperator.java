package dev.gtflow.api;

import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import java.util.function.Predicate;

/** Emits the records that satisfy a predicate. Each function class gets a copy of this class. */
final class FilterOperator<T> implements OneInputOperator<T> {
  private final Predicate<? super T> predicate;
  private final Emitter<T> emitter;

  FilterOperator(Predicate<? super T> predicate, Emitter<T> emitter) {
    this.predicate = predicate;
    this.emitter = emitter;
  }

  @Override
  public void process(T record) {
    if (predicate.test(record)) {
      emitter.emit(record);
    }
  }
}
