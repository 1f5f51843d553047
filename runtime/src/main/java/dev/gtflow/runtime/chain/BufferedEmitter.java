package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.TextBatch;
import dev.gtflow.api.operator.Emitter;

/** An emitter that may hold records, in order, until it is flushed. */
interface BufferedEmitter extends Emitter<Object> {
  void flush();

  /** Emits a range of lines, in a loop that is compiled together with the receiving operator. */
  void emitLines(TextBatch lines, int fromIndex, int toIndex);
}
