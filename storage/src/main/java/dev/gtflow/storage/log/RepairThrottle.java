package dev.gtflow.storage.log;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import java.util.concurrent.TimeUnit;

/** Spaces the repair steps of all logs of a node, so that they keep to one byte rate. */
final class RepairThrottle {
  /** The bytes that one step is expected to copy. */
  static final int STEP_BYTES = 1 << 20;

  private final EventLoop loop;
  private final long bytesPerSecond;
  private long nextStepNanos;

  RepairThrottle(EventLoop loop, long bytesPerSecond) {
    this.loop = loop;
    this.bytesPerSecond = bytesPerSecond;
  }

  Cancellable scheduleStep(Runnable step) {
    long now = loop.nowNanos();
    long start = Math.max(now, nextStepNanos);
    nextStepNanos = start + computeNanos(STEP_BYTES);
    return loop.schedule(start - now, step);
  }

  /** Corrects the charge for a step that copied {@code byteCount} bytes. */
  void recordStep(long byteCount) {
    nextStepNanos += computeNanos(byteCount - STEP_BYTES);
  }

  private long computeNanos(long byteCount) {
    return byteCount * TimeUnit.SECONDS.toNanos(1) / bytesPerSecond;
  }
}
