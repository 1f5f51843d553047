package dev.gtflow.runtime.chain;

import dev.gtflow.api.operator.Emitter;

/** An emitter that may hold records, in order, until it is flushed. */
interface BufferedEmitter extends Emitter<Object> {
  void flush();
}
