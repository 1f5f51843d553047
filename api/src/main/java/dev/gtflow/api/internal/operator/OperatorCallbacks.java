package dev.gtflow.api.internal.operator;

import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.Operator;
import dev.gtflow.api.operator.TwoInputOperator;
import java.util.stream.Stream;

/** Finds out which callbacks an operator implements. */
public final class OperatorCallbacks {
  private OperatorCallbacks() {}

  /** Returns whether {@code operator} overrides {@link Operator#onTimer}. */
  public static boolean hasTimerCallback(Object operator) {
    return Stream.of(operator.getClass().getMethods())
        .noneMatch(
            method ->
                method.getName().equals("onTimer") && method.getDeclaringClass() == Operator.class);
  }

  /** Returns whether {@code operator} overrides a method that prefetches state. */
  public static boolean hasPrefetch(Object operator) {
    return Stream.of(operator.getClass().getMethods())
        .anyMatch(
            method ->
                method.getName().startsWith("prefetch")
                    && method.getDeclaringClass() != OneInputOperator.class
                    && method.getDeclaringClass() != TwoInputOperator.class);
  }
}
