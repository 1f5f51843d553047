package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * The bytes of the present or the previous second, whichever has more, so a burst counts at once.
 */
final class RateMeter {
  private static final long WINDOW_NANOS = SECONDS.toNanos(1);

  private long windowEndNanos;
  private long windowBytes;
  private long previousWindowBytes;

  long getBytesPerSecond(long nowNanos) {
    if (nowNanos >= windowEndNanos) {
      previousWindowBytes = nowNanos < windowEndNanos + WINDOW_NANOS ? windowBytes : 0;
      windowBytes = 0;
      windowEndNanos = nowNanos + WINDOW_NANOS;
    }
    return Math.max(windowBytes, previousWindowBytes);
  }

  /** Adds to the window of the last call of {@link #getBytesPerSecond}. */
  void addBytes(long byteCount) {
    windowBytes += byteCount;
  }
}
