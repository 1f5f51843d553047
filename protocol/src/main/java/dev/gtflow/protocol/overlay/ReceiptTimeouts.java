package dev.gtflow.protocol.overlay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

/**
 * How long receipts may take. The timeout follows the delays of all of a node's links together, so
 * one late neighbor is bypassed, but a common overload causes no repeated frames.
 */
final class ReceiptTimeouts {
  /** How long a relay may hold a receipt, which frames in the opposite direction usually carry. */
  static final long URGENT_DELAY_NANOS = MILLISECONDS.toNanos(80);

  /** The same for the target of all of a bundle's frames. Its next checkpoint then carries it. */
  static final long RELAXED_DELAY_NANOS = MILLISECONDS.toNanos(700);

  /** After a pause of this process, the receipt may still be in the socket. */
  static final long RECHECK_DELAY_NANOS = MILLISECONDS.toNanos(50);

  /** The additional time for a neighbor that has no connection yet. */
  static final long CONNECT_NANOS = SECONDS.toNanos(1);

  private static final long MIN_MARGIN_NANOS = MILLISECONDS.toNanos(170);
  private static final long MAX_MARGIN_NANOS = SECONDS.toNanos(3);

  private long meanExcessNanos;

  static long getDelayNanos(boolean isUrgent) {
    return isUrgent ? URGENT_DELAY_NANOS : RELAXED_DELAY_NANOS;
  }

  /** Returns how long after its due time a receipt is late. */
  long getMarginNanos() {
    return Math.min(MAX_MARGIN_NANOS, MIN_MARGIN_NANOS + 4 * meanExcessNanos);
  }

  /** Records that a receipt arrived {@code excessNanos} after its due time, or before it. */
  void recordReceipt(long excessNanos) {
    long sampleNanos = Math.max(0, Math.min(excessNanos, 2 * getMarginNanos()));
    meanExcessNanos += (sampleNanos - meanExcessNanos) / 8;
  }
}
