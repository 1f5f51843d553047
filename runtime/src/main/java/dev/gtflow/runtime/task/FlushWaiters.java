package dev.gtflow.runtime.task;

import dev.gtflow.runtime.chain.ChainCalls;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/** The flushes that wait for a chain's unfinished work and calls. */
final class FlushWaiters {
  private record Waiter(BooleanSupplier barrier, CompletableFuture<Void> done) {}

  private final ChainCalls calls;

  /** Only the first barrier has been evaluated, so later flushes can share the second. */
  private final Deque<Waiter> waiters = new ArrayDeque<>();

  FlushWaiters(ChainCalls calls) {
    this.calls = calls;
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  CompletableFuture<Void> addWaiter() {
    if (waiters.size() < 2) {
      waiters.add(new Waiter(calls.createBarrier(), new CompletableFuture<>()));
    }
    return waiters.getLast().done;
  }

  /** Completes the waiters whose calls have ended. The chain must have no unfinished work. */
  void completeWaiters() {
    while (!waiters.isEmpty() && waiters.getFirst().barrier.getAsBoolean()) {
      waiters.removeFirst().done.complete(null);
    }
  }
}
