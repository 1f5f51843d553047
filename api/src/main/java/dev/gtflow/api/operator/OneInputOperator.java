package dev.gtflow.api.operator;

/** An operator with one input. */
@FunctionalInterface
public interface OneInputOperator<T> extends Operator {
  void process(T record);
}
