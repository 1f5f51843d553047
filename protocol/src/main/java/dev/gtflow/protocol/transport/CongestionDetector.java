package dev.gtflow.protocol.transport;

import dev.gtflow.protocol.env.Network;
import java.util.concurrent.TimeUnit;

/** Tells a connection that is short of bandwidth from one that is silent. */
final class CongestionDetector {
  private static final long SLOW_FRAME_NANOS = TimeUnit.MILLISECONDS.toNanos(50);
  private static final long SLOW_FRAME_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A peer that only receives acknowledges its input once a second. */
  private static final long MAX_SILENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long MIN_QUEUED_BYTES = 1 << 20;

  private long frameStartNanos = Network.NEVER;
  private long slowFrameNanos = Network.NEVER;
  private long readNanos = Network.NEVER;

  void recordRead(long nowNanos, boolean isFrameComplete) {
    readNanos = nowNanos;
    if (frameStartNanos == Network.NEVER) {
      frameStartNanos = nowNanos;
    } else if (nowNanos - frameStartNanos > SLOW_FRAME_NANOS) {
      slowFrameNanos = nowNanos;
    }
    if (isFrameComplete) {
      frameStartNanos = Network.NEVER;
    }
  }

  boolean isCongested(long nowNanos, long queuedBytes) {
    return nowNanos - readNanos < MAX_SILENCE_NANOS
        && (queuedBytes >= MIN_QUEUED_BYTES
            || nowNanos - slowFrameNanos < SLOW_FRAME_LIFETIME_NANOS);
  }
}
