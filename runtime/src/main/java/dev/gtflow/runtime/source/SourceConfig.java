package dev.gtflow.runtime.source;

/**
 * The bounds of one source of one task.
 *
 * @param queueBytes received but unprocessed input; batches beyond it are refused and sent again
 * @param maxProducerCount registered producers; further ids are refused
 */
public record SourceConfig(int queueBytes, int maxProducerCount) {
  public static final SourceConfig DEFAULT = new SourceConfig(8 << 20, 100_000);

  /**
   * Returns the default bounds with a queue for eight wake-ups of the task. A longer queue gives
   * producers larger windows, so that they need no progress report between two checkpoints.
   */
  public static SourceConfig scaleToWakeUps(int wakeUpBytes) {
    return new SourceConfig(
        Math.max(DEFAULT.queueBytes, 8 * wakeUpBytes), DEFAULT.maxProducerCount);
  }
}
