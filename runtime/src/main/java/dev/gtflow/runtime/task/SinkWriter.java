package dev.gtflow.runtime.task;

import dev.gtflow.runtime.chain.SinkAnnotator;

/** Receives the records that the operator chain emits to one sink, on the task's loop. */
public interface SinkWriter {
  /** Copies one encoded record, which has no length prefix. It never refuses or blocks. */
  void write(byte[] array, int offset, int length);

  /** Returns false to pause the inputs that feed this sink. */
  boolean hasCapacity();

  default SinkAnnotator getAnnotator() {
    return SinkAnnotator.NONE;
  }
}
