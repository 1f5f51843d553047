package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.Emitter;
import dev.gtflow.protocol.wire.RecordCursor;

/**
 * A fused channel. Like an unfused one, it refuses a record that cannot be encoded, and shares
 * nothing mutable with its receiver.
 *
 * <p>Each receiver class gets a copy of this class, so it must have no lambdas or nested classes.
 */
final class FusedEmitter implements CheckedEmitter {
  private final Codec<Object> codec;
  private final boolean needsCopy;
  private final Emitter<Object> target;

  FusedEmitter(Codec<Object> codec, Emitter<Object> target) {
    this.codec = codec;
    this.target = target;
    needsCopy = !codec.hasImmutableValues();
  }

  @Override
  public void emit(Object record) {
    checkRecord(record);
    if (needsCopy) {
      target.emit(codec.copy(record));
    } else {
      target.emit(record);
    }
  }

  @Override
  public void checkRecord(Object record) {
    if (codec.checkValue(record) > RecordCursor.MAX_RECORD_BYTES) {
      RecordWriter.checkSize(codec.encode(record).length);
    }
  }
}
