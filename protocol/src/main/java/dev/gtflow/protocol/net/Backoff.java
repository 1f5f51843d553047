package dev.gtflow.protocol.net;

import java.time.Duration;

/** The delays between the attempts of one operation, which double up to a limit. */
public final class Backoff {
  private final long minDelayNanos;
  private final long maxDelayNanos;
  private long delayNanos;

  public Backoff(Duration minDelay, Duration maxDelay) {
    minDelayNanos = minDelay.toNanos();
    maxDelayNanos = maxDelay.toNanos();
    delayNanos = minDelayNanos;
  }

  /** Returns the delay before the next attempt. */
  public long takeDelayNanos() {
    long currentNanos = delayNanos;
    delayNanos = Math.min(2 * delayNanos, maxDelayNanos);
    return currentNanos;
  }

  /** Starts again at the minimum, after a success or with a new target. */
  public void resetDelay() {
    delayNanos = minDelayNanos;
  }
}
