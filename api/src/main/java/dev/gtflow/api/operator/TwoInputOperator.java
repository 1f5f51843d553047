package dev.gtflow.api.operator;

/** A keyed operator with two inputs, which share state. Their interleaving is unspecified. */
public interface TwoInputOperator<A, B> extends Operator {
  void processFirst(A record);

  void processSecond(B record);

  /** Is {@link OneInputOperator#prefetch} for the first input. */
  default void prefetchFirst(A record) {}

  /** Is {@link OneInputOperator#prefetch} for the second input. */
  default void prefetchSecond(B record) {}
}
