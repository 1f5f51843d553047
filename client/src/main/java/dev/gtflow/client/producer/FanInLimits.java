package dev.gtflow.client.producer;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * One producer's share of the messages that a task can handle. Without these limits, thousands of
 * producers would send more messages, not fewer, when the task falls behind. See
 * journal/many-producers.md.
 */
final class FanInLimits {
  private static final int SMALL_BATCHES_PER_TASK = 16_384;

  /** The second batch reveals the loss of the first. */
  private static final int INITIAL_SMALL_BATCH_COUNT = 2;

  /** A busy proxy returns statuses only with every third batch, and they lag by one or two. */
  private static final int MIN_SMALL_BATCH_COUNT = 6;

  private static final long RETRY_NANOS_PER_SENDER = 50_000;
  private static final long MAX_RETRY_NANOS = SECONDS.toNanos(1);
  private static final int PROBE_TO_RETRY_RATIO = 5;

  /** Zero until the first report. */
  private int senderCount;

  /** Ignores a refusal's 0, and decreases slowly, because an overloaded task counts too few. */
  void recordSenderCount(int count) {
    if (count > 0) {
      senderCount = Math.max(count, senderCount / 8 * 7);
    }
  }

  int getSenderCount() {
    return senderCount;
  }

  /** Returns the number of unprocessed batches from which a small one is held back. */
  int getMaxSmallBatchCount() {
    return senderCount == 0
        ? INITIAL_SMALL_BATCH_COUNT
        : Math.max(MIN_SMALL_BATCH_COUNT, SMALL_BATCHES_PER_TASK / senderCount);
  }

  /** Returns the least delay after a refusal. */
  long getMinRetryNanos() {
    return Math.min(senderCount * RETRY_NANOS_PER_SENDER, MAX_RETRY_NANOS);
  }

  long getMinProbeIntervalNanos() {
    return PROBE_TO_RETRY_RATIO * getMinRetryNanos();
  }
}
