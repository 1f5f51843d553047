package dev.gtflow.control.leader;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.protocol.env.EventLoop;

/**
 * Follows the delay that most nodes have. An overload makes some healthy node silent or late at any
 * time, and moving its tasks adds work, so every verdict then needs longer evidence.
 */
final class OverloadTracker {
  /** The failure timeout is at least this multiple of the median node's delay. */
  private static final int DELAYS_PER_TIMEOUT = 8;

  /** The timeout falls by a second in this many seconds. */
  private static final int DECAY_DIVISOR = 3;

  private final EventLoop loop;
  private final long failureNanos;

  /** The timeout that the delays call for; normally far below the configured one. */
  private long timeoutNanos;

  private long latestTimeoutNanos;
  private long updateNanos;
  private long startNanos;
  private long endNanos = Long.MIN_VALUE;

  OverloadTracker(ControlContext context) {
    loop = context.getLoop();
    failureNanos = context.timeouts().getFailureNanos();
    updateNanos = loop.nowNanos();
  }

  /** Adopts the median pause and the median commit time of the nodes. */
  void updateDelays(long pauseMillis, long commitMillis) {
    long elapsedNanos = loop.nowNanos() - updateNanos;
    updateNanos += elapsedNanos;
    // A mass failure also stalls most commits, and must not postpone its own detection.
    long targetNanos =
        Math.max(
            computeTimeoutNanos(pauseMillis),
            Math.min(computeTimeoutNanos(commitMillis), timeoutNanos + elapsedNanos));
    timeoutNanos = Math.max(targetNanos, timeoutNanos - elapsedNanos / DECAY_DIVISOR);
    latestTimeoutNanos = computeTimeoutNanos(Math.max(pauseMillis, commitMillis));
    if (latestTimeoutNanos > failureNanos) {
      recordCommonDelay();
    }
  }

  /** Records that most commits or input are waiting now. */
  void recordCommonDelay() {
    long now = loop.nowNanos();
    if (!hasRecentCommonDelay()) {
      startNanos = now;
    }
    // The longer a backlog has lasted, the further apart the nodes finish it.
    long spreadNanos = Math.min(now - startNanos, Tuning.MAX_BACKLOG_SPREAD_NANOS);
    endNanos = now + Math.max(Tuning.RECOVERY_NANOS, spreadNanos);
  }

  /** Returns whether a late task may still be working off a backlog that most tasks had. */
  boolean hasRecentCommonDelay() {
    return loop.nowNanos() < endNanos;
  }

  /** Returns the least silence after which a node counts as failed. */
  long getFailureNanos() {
    return Math.max(failureNanos, timeoutNanos);
  }

  /** Returns how much longer a symptom must last to be confirmed. */
  long getExtensionNanos() {
    return Math.max(getFailureNanos(), latestTimeoutNanos) - failureNanos;
  }

  private long computeTimeoutNanos(long delayMillis) {
    return Math.min(
        DELAYS_PER_TIMEOUT * MILLISECONDS.toNanos(delayMillis),
        Tuning.STARVED_TIMEOUT_FACTOR * failureNanos);
  }
}
