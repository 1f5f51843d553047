package dev.gtflow.client;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Lets application threads run actions on the client's loop and wait for their results. */
final class LoopBridge {
  private final Set<CompletableFuture<?>> pendingFutures = new HashSet<>();
  private @Nullable RequestException failure;

  /** Runs {@code action} on {@code loop}. The result also fails if the client ends first. */
  <T> CompletableFuture<T> submit(EventLoop loop, Supplier<CompletableFuture<T>> action) {
    CompletableFuture<T> result = new CompletableFuture<>();
    synchronized (this) {
      if (failure != null) {
        return CompletableFuture.failedFuture(failure);
      }
      pendingFutures.add(result);
    }
    Futures.onCompletion(result, (value, cause) -> removeFuture(result));
    loop.execute(
        () ->
            Futures.onCompletion(
                CompletableFuture.completedFuture(action).thenCompose(Supplier::get),
                (value, cause) -> {
                  if (cause == null) {
                    result.complete(value);
                  } else {
                    result.completeExceptionally(cause);
                  }
                }));
    return result;
  }

  /** Runs {@code action} on {@code loop}, and blocks until its future completes. */
  <T> T await(EventLoop loop, Supplier<CompletableFuture<T>> action) {
    try {
      return submit(loop, action).get();
    } catch (ExecutionException e) {
      throw RequestException.from(e);
    } catch (InterruptedException e) {
      throw convertInterrupt();
    }
  }

  /** Computes a value on {@code loop}. */
  <T> T compute(EventLoop loop, Supplier<T> action) {
    return await(loop, () -> CompletableFuture.completedFuture(action.get()));
  }

  /** Fails all present and future calls. */
  void failAll(RequestException cause) {
    List<CompletableFuture<?>> futures;
    synchronized (this) {
      failure = cause;
      futures = List.copyOf(pendingFutures);
    }
    futures.forEach(future -> future.completeExceptionally(cause));
  }

  /** Restores the interrupt flag, and returns the exception that a blocked call throws. */
  static RequestException convertInterrupt() {
    Thread.currentThread().interrupt();
    return new RequestException("interrupted", "the thread was interrupted");
  }

  @SuppressWarnings("CollectionUndefinedEquality") // Futures compare by identity.
  private synchronized void removeFuture(CompletableFuture<?> future) {
    pendingFutures.remove(future);
  }
}
