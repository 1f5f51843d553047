package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats an asynchronous attempt, with back-off, while it fails transiently. */
public final class Retries {
  private static final long FIRST_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private Retries() {}

  /**
   * Runs {@code attempt} on {@code loop} until it succeeds, fails permanently, or {@code mayRetry}
   * is false. The result completes on {@code loop}, with the last attempt's outcome.
   */
  public static <T> CompletableFuture<T> retryWhile(
      EventLoop loop, BooleanSupplier mayRetry, Supplier<CompletableFuture<T>> attempt) {
    Series<T> series = new Series<>(loop, mayRetry, attempt, new CompletableFuture<>());
    loop.execute(() -> series.runAttempt(FIRST_DELAY_NANOS));
    return series.result();
  }

  /** Returns the transient failure with which an attempt asks to be repeated. */
  public static RequestException createUnavailable(String message) {
    return new RequestException(RequestException.UNAVAILABLE, message);
  }

  private record Series<T>(
      EventLoop loop,
      BooleanSupplier mayRetry,
      Supplier<CompletableFuture<T>> attempt,
      CompletableFuture<T> result) {

    void runAttempt(long nextDelayNanos) {
      CompletableFuture.completedFuture(attempt)
          .thenCompose(Supplier::get)
          .whenCompleteAsync(
              (value, cause) -> {
                if (cause == null) {
                  result.complete(value);
                } else if (RequestException.from(cause).isTransient() && mayRetry.getAsBoolean()) {
                  loop.schedule(
                      nextDelayNanos,
                      () -> runAttempt(Math.min(MAX_DELAY_NANOS, nextDelayNanos * 3 / 2)));
                } else {
                  result.completeExceptionally(cause);
                }
              },
              loop);
    }
  }
}
