package dev.gtflow.runtime.source;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.runtime.task.TaskContext;
import java.util.function.LongConsumer;

/**
 * Adds a checkpoint between two ticks while only relays send to a source. An HTTP client has one
 * request in flight, so each of its records waits for two checkpoints. Other producers would pay
 * for the added ones without needing them.
 */
final class RelayCheckpoints {
  private static final long DIRECT_INPUT_LIFETIME_NANOS = SECONDS.toNanos(2);

  private final TaskContext context;
  private final LongConsumer scheduleCheckpoint;
  private long nextNanos;

  /** Takes the action that delivers held input and checkpoints it, after a delay in nanoseconds. */
  RelayCheckpoints(TaskContext context, LongConsumer scheduleCheckpoint) {
    this.context = context;
    this.scheduleCheckpoint = scheduleCheckpoint;
  }

  /** Called when a batch reaches the task, which is normally at a tick. */
  void recordBatch(boolean isFromRelay, long nowNanos) {
    if (!isFromRelay) {
      nextNanos = nowNanos + DIRECT_INPUT_LIFETIME_NANOS;
    } else if (nowNanos >= nextNanos) {
      long intervalNanos = context.getCheckpointIntervalNanos();
      nextNanos = nowNanos + intervalNanos * 3 / 4;
      scheduleCheckpoint.accept(intervalNanos / 2);
    }
  }
}
