package dev.gtflow.api.internal.operator;

import dev.gtflow.api.operator.Operator;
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
}
