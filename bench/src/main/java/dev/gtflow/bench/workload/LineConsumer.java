package dev.gtflow.bench.workload;

/** Receives the lines of a workload. */
@FunctionalInterface
public interface LineConsumer {
  /**
   * Receives one line without its terminator. {@code bytes} is valid only during the call.
   *
   * @param scheduledNanos when the line is due, relative to the start of the load
   */
  void acceptLine(Source source, long scheduledNanos, byte[] bytes, int offset, int length);

  /** Marks that the later telemetry lines are sent under new producer ids. */
  default void endConnection() {}

  /** Completes the processing of the lines accepted so far. */
  default void flush() {}
}
