package dev.gtflow.storage.log;

import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.TimeUnit;

/** Spaces the repair steps of all logs of a node, so that they keep to one byte rate. */
final class RepairThrottle {
  /** The bytes that one step is expected to copy. */
  static final int STEP_BYTES = 1 << 20;

  /**
   * The least that a message counts for. Small entries on wide stripes cost messages, not bytes.
   */
  private static final long MESSAGE_BYTES = 32 << 10;

  private final EventLoop loop;
  private final long bytesPerSecond;
  private long nextStepNanos;

  RepairThrottle(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
  }

  /** Returns the bytes that copying {@code entry} to {@code target} counts for. */
  static long computeCost(Bytes entry, Segment target) {
    return Math.max(entry.length(), MESSAGE_BYTES * (2 * target.members().size() - 1));
  }

  Cancellable scheduleStep(Runnable step) {
    long now = loop.nowNanos();
    long start = Math.max(now, nextStepNanos);
    nextStepNanos = start + computeNanos(STEP_BYTES);
    return loop.schedule(start - now, step);
  }

  /** Corrects the charge for a step that cost {@code byteCount} bytes. */
  void recordStep(long byteCount) {
    nextStepNanos += computeNanos(byteCount - STEP_BYTES);
  }

  private long computeNanos(long byteCount) {
    return byteCount * TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }
}
