package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.api.operator.OneInputOperator;
import dev.gtflow.api.plan.StageCode;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Passes records to one input of an operator, with the record's key selected. */
final class StageInput implements Emitter<Object> {
  private final String stageName;
  private final Invocation invocation;
  private final OneInputOperator<Object> operator;
  private final @Nullable Function<Object, Object> keySelector;
  private final @Nullable Codec<Object> keyCodec;

  StageInput(
      String stageName,
      Invocation invocation,
      OneInputOperator<Object> operator,
      StageCode code,
      int inputIndex) {
    this.stageName = stageName;
    this.invocation = invocation;
    this.operator = operator;
    keyCodec = code.keyCodec();
    keySelector = keyCodec == null ? null : code.keySelectors().get(inputIndex);
  }

  @Override
  @SuppressWarnings("ReferenceEquality") // Fused stages usually pass on the same key object.
  public void emit(Object record) {
    try {
      boolean selectsKey = false;
      if (keySelector != null && keyCodec != null) {
        Object key = keySelector.apply(record);
        selectsKey = invocation.activeKey == null;
        if (selectsKey) {
          invocation.selectKey(key, keyCodec);
        } else if (key != invocation.activeKey) {
          invocation.requireActiveKey(key, keyCodec);
        }
      }
      operator.process(record);
      if (selectsKey) {
        invocation.activeKey = null;
      }
    } catch (RuntimeException | Error e) {
      throw invocation.recordFailure(stageName, record, e);
    }
  }
}
