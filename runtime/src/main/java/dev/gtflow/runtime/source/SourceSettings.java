package dev.gtflow.runtime.source;

/**
 * The bounds of one source of one task.
 *
 * @param queueBytes received but unprocessed input that the producers' windows allow
 * @param maxProducerCount registered producers; further ids are refused
 */
public record SourceSettings(int queueBytes, int maxProducerCount) {
  public static final SourceSettings DEFAULT = new SourceSettings(8 << 20, 100_000);

  /**
   * Returns the default bounds with a queue for eight wake-ups of the task. A longer queue gives
   * producers larger windows, so that they need no progress report between two checkpoints.
   */
  public static SourceSettings scaleToWakeUps(int wakeUpBytes) {
    return new SourceSettings(
        Math.max(DEFAULT.queueBytes, 8 * wakeUpBytes), DEFAULT.maxProducerCount);
  }
}
