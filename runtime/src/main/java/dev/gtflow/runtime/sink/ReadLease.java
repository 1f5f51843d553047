package dev.gtflow.runtime.sink;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import java.util.concurrent.CompletableFuture;

/**
 * Lets the owner of a busy sink return committed records without confirming its ownership. Those
 * never change, so a superseded owner errs only by returning records that its successor has
 * trimmed. A durable checkpoint shows that no successor had sealed the log when it was written, and
 * a successor confirms no trim until that lease has expired. See journal/read-lease.md.
 */
final class ReadLease {
  private static final long DURATION_NANOS = MILLISECONDS.toNanos(1_000);

  /** Allows for a predecessor whose monotonic clock runs slower. */
  private static final long EXPIRY_WAIT_NANOS = DURATION_NANOS * 3 / 2;

  private final EventLoop loop;
  private long startNanos = Network.NEVER;
  private long takeoverNanos = Network.NEVER;

  ReadLease(EventLoop loop) {
    this.loop = loop;
  }

  /** Call this when a checkpoint is written, and run the result once it is durable. */
  Runnable prepareRenewal() {
    long writeNanos = loop.nowNanos();
    return () -> startNanos = writeNanos;
  }

  boolean isValid() {
    return loop.nowNanos() < startNanos + DURATION_NANOS;
  }

  /** Call this after the log is sealed. */
  void recordTakeover() {
    takeoverNanos = loop.nowNanos();
  }

  /** Completes when the leases of all earlier owners have expired. */
  CompletableFuture<Void> awaitEarlierLeases() {
    CompletableFuture<Void> expired = new CompletableFuture<>();
    if (loop.nowNanos() < takeoverNanos + EXPIRY_WAIT_NANOS) {
      loop.schedule(
          takeoverNanos + EXPIRY_WAIT_NANOS - loop.nowNanos(), () -> expired.complete(null));
    } else {
      expired.complete(null);
    }
    return expired;
  }
}
