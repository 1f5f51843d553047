package dev.gtflow.runtime.route;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Client requests that a task holds until a rising offset reaches theirs. */
public final class OffsetWaiters {
  private static final int MAX_WAITER_COUNT = 10_000;

  private record Waiter(long offset, CompletableFuture<Void> future) {}

  private final EventLoop loop;
  private final Set<Waiter> waiters = new LinkedHashSet<>();

  public OffsetWaiters(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns a future that completes when {@code offset} is released, or after the timeout. */
  public CompletableFuture<Void> waitFor(long offset, int timeoutMillis) {
    if (waiters.size() >= MAX_WAITER_COUNT) {
      throw new RequestException(
          RequestException.UNAVAILABLE, "the task has " + MAX_WAITER_COUNT + " requests waiting");
    }
    Waiter waiter = new Waiter(offset, new CompletableFuture<>());
    waiters.add(waiter);
    Cancellable timeout =
        loop.schedule(MILLISECONDS.toNanos(timeoutMillis), () -> waiter.future().complete(null));
    return waiter
        .future()
        .thenRun(
            () -> {
              waiters.remove(waiter);
              timeout.cancel();
            });
  }

  /** Completes the futures that wait for {@code offset} or a lower one. */
  public void releaseUpTo(long offset) {
    for (Waiter waiter : List.copyOf(waiters)) {
      if (waiter.offset() <= offset) {
        waiter.future().complete(null);
      }
    }
  }
}
