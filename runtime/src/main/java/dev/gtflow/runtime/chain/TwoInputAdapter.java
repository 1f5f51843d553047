package dev.gtflow.runtime.chain;

import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.operator.TwoInputOperator;

/** One input of an operator with two. Each operator class and input gets a copy of this class. */
final class TwoInputAdapter implements OneInputOperator<Object> {
  private final TwoInputOperator<Object, Object> operator;
  private final int inputIndex;

  TwoInputAdapter(TwoInputOperator<Object, Object> operator, int inputIndex) {
    this.operator = operator;
    this.inputIndex = inputIndex;
  }

  @Override
  public void process(Object record) {
    if (inputIndex == 0) {
      operator.processFirst(record);
    } else {
      operator.processSecond(record);
    }
  }

  @Override
  public void prefetch(Object record) {
    if (inputIndex == 0) {
      operator.prefetchFirst(record);
    } else {
      operator.prefetchSecond(record);
    }
  }
}
