package dev.gtflow.runtime.channel;

import java.util.concurrent.TimeUnit;

/**
 * How many consecutive runs of unkeyed records a receiver on the sender's node gets, where a remote
 * one gets one run. Like TCP's slow start, the weight doubles with each timely acknowledgment and
 * returns to 1 after a timeout, so a costly operator's input is still spread over all receivers.
 */
final class LocalWeight {
  private static final long ACK_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private final int maxWeight;
  private int weight = 1;

  /** The end of the release whose acknowledgment is being timed, or 0. */
  private long timedEnd;

  private long deadlineNanos;

  LocalWeight(int maxWeight) {
    this.maxWeight = maxWeight;
  }

  int getWeight(long nowNanos) {
    return timedEnd > 0 && nowNanos > deadlineNanos ? 1 : weight;
  }

  void onRelease(long nowNanos, long end) {
    if (timedEnd == 0) {
      timedEnd = end;
      deadlineNanos = nowNanos + ACK_TIMEOUT_NANOS;
    }
  }

  void onAck(long nowNanos, long acknowledgedEnd) {
    if (timedEnd > 0 && acknowledgedEnd >= timedEnd) {
      weight = nowNanos > deadlineNanos ? 1 : Math.min(2 * weight, maxWeight);
      timedEnd = 0;
    }
  }
}
