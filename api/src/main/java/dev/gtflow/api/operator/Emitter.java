package dev.gtflow.api.operator;

/** Writes to one output of a stage. */
@FunctionalInterface
public interface Emitter<T> {
  /** Emits an immutable record. Never blocks; fused stages may run before it returns. */
  void emit(T record);
}
