package dev.gtflow.storage.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Lets a busy log's next entry confirm its ownership. An entry that is appended after a request and
 * becomes durable shows all that a poll would, and on a wide stripe a poll costs as much as it.
 */
final class ConfirmationDeferrer {
  /** A log without an append for this long polls at once. */
  private static final long BUSY_NANOS = SECONDS.toNanos(1);

  /** Covers two default checkpoint intervals and a commit. */
  private static final long MIN_WAIT_NANOS = MILLISECONDS.toNanos(750);

  private static final long MAX_WAIT_NANOS = SECONDS.toNanos(1);

  /** Below this commit latency, a narrow stripe has time for the poll that a client waits for. */
  private static final long OVERLOAD_NANOS = MILLISECONDS.toNanos(150);

  private static final int MIN_NODE_COUNT = 64;

  private static final class Request {
    final long entryIndex;
    final CompletableFuture<Void> result = new CompletableFuture<>();
    Cancellable timer = Cancellable.NONE;

    Request(long entryIndex) {
      this.entryIndex = entryIndex;
    }
  }

  private final LogContext context;
  private final Deque<Request> requests = new ArrayDeque<>();
  private long lastDurableNanos = Network.NEVER;

  ConfirmationDeferrer(LogContext context) {
    this.context = context;
  }

  /**
   * Completes when entry {@code endIndex}, the next to be appended, is durable, or else after the
   * {@code poll} that this starts.
   */
  CompletableFuture<Void> confirmOwnership(
      long endIndex, boolean isQuery, Supplier<CompletableFuture<Void>> poll) {
    long commitNanos = context.selector().getSustainedCommitNanos();
    if (!isLargeCluster()
        || context.loop().nowNanos() - lastDurableNanos > BUSY_NANOS + commitNanos
        || (isQuery && !isRelayed() && commitNanos < OVERLOAD_NANOS)) {
      return poll.get();
    }
    Request request = new Request(endIndex);
    request.timer =
        context
            .loop()
            .schedule(
                Math.min(MAX_WAIT_NANOS, Math.max(MIN_WAIT_NANOS, 3 * commitNanos)),
                () -> {
                  requests.remove(request);
                  Futures.reportFailure(poll.get().thenRun(() -> request.result.complete(null)));
                });
    requests.add(request);
    return request.result;
  }

  /** A small cluster's polls are cheap, and its flushes and idle timers should not wait. */
  private boolean isLargeCluster() {
    return isRelayed() || context.view().getNodes().size() >= MIN_NODE_COUNT;
  }

  private boolean isRelayed() {
    return context.messenger().getRerouteNanos() > 0;
  }

  /** Call this after the marks of the entries below {@code durableIndex} count as confirmed. */
  void recordDurableIndex(long durableIndex) {
    lastDurableNanos = context.loop().nowNanos();
    while (!requests.isEmpty() && requests.getFirst().entryIndex < durableIndex) {
      Request request = requests.removeFirst();
      request.timer.cancel();
      request.result.complete(null);
    }
  }
}
