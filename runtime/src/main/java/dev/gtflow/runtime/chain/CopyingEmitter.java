package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.operator.Emitter;

/** Passes on a copy of each record, so that fused stages share no more than unfused ones. */
record CopyingEmitter(Codec<Object> codec, Emitter<Object> target) implements Emitter<Object> {
  static Emitter<Object> wrapIfMutable(Codec<Object> codec, Emitter<Object> target) {
    return codec.hasImmutableValues() ? target : new CopyingEmitter(codec, target);
  }

  @Override
  public void emit(Object record) {
    target.emit(codec.copy(record));
  }
}
