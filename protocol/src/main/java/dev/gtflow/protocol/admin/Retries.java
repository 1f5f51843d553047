package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Backoff;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats an asynchronous attempt, with back-off, while it fails transiently. */
public final class Retries {

  private Retries() {}

  /**
   * Runs {@code attempt} on {@code loop} until it succeeds, fails permanently, or {@code mayRetry}
   * is false. The result completes on {@code loop}, with the last attempt's outcome.
   */
  public static <T> CompletableFuture<T> retryWhile(
      EventLoop loop, BooleanSupplier mayRetry, Supplier<CompletableFuture<T>> attempt) {
    Series<T> series =
        new Series<>(
            loop,
            new Backoff(Duration.ofMillis(10), Duration.ofMillis(250)),
            mayRetry,
            attempt,
            new CompletableFuture<>());
    loop.execute(series::runAttempt);
    return series.result();
  }

  /** Returns the transient failure with which an attempt asks to be repeated. */
  public static RequestException createUnavailable(String message) {
    return new RequestException(RequestException.UNAVAILABLE, message);
  }

  private record Series<T>(
      EventLoop loop,
      Backoff backoff,
      BooleanSupplier mayRetry,
      Supplier<CompletableFuture<T>> attempt,
      CompletableFuture<T> result) {

    void runAttempt() {
      Futures.onCompletion(
          CompletableFuture.completedFuture(attempt).thenCompose(Supplier::get),
          (value, cause) -> {
            if (cause == null) {
              result.complete(value);
            } else if (RequestException.from(cause).isTransient() && mayRetry.getAsBoolean()) {
              loop.schedule(backoff.takeDelayNanos(), this::runAttempt);
            } else {
              result.completeExceptionally(cause);
            }
          },
          loop);
    }
  }
}
