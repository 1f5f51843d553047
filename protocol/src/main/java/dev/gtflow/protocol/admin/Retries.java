package dev.gtflow.protocol.admin;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Backoff;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.RequestException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Repeats an asynchronous attempt, with back-off, while it fails transiently. */
public final class Retries<T> {
  private final EventLoop loop;
  private final Backoff backoff;
  private final BooleanSupplier mayRetry;
  private final Supplier<CompletableFuture<T>> attempt;
  private final CompletableFuture<T> result = new CompletableFuture<>();
  private long attemptCount;
  private Cancellable retryTimer = Cancellable.NONE;

  /** Nothing runs until {@link #restartAttempts}. Each attempt must complete on {@code loop}. */
  public Retries(
      EventLoop loop,
      Duration maxDelay,
      BooleanSupplier mayRetry,
      Supplier<CompletableFuture<T>> attempt) {
    this.loop = loop;
    this.mayRetry = mayRetry;
    this.attempt = attempt;
    backoff = new Backoff(Duration.ofMillis(10), maxDelay);
  }

  /**
   * Runs {@code attempt} on {@code loop} until it succeeds, fails permanently, or {@code mayRetry}
   * is false. The result completes on {@code loop}, with the last attempt's outcome.
   */
  public static <T> CompletableFuture<T> retryWhile(
      EventLoop loop, BooleanSupplier mayRetry, Supplier<CompletableFuture<T>> attempt) {
    Retries<T> retries =
        new Retries<>(
            loop,
            Duration.ofMillis(250),
            mayRetry,
            () ->
                CompletableFuture.completedFuture(attempt)
                    .thenCompose(Supplier::get)
                    .whenCompleteAsync((value, cause) -> {}, loop));
    loop.execute(retries::restartAttempts);
    return retries.getResult();
  }

  /** Returns the transient failure with which an attempt asks to be repeated. */
  public static RequestException createUnavailable(String message) {
    return new RequestException(RequestException.UNAVAILABLE, message);
  }

  /** Returns the last attempt's outcome. Completing or cancelling it ends the retries. */
  public CompletableFuture<T> getResult() {
    return result;
  }

  /** Makes an attempt now, because the target has changed. Earlier attempts can only succeed. */
  public void restartAttempts() {
    retryTimer.cancel();
    backoff.resetDelay();
    runAttempt();
  }

  private void runAttempt() {
    if (result.isDone()) {
      return;
    }
    long attemptNumber = ++attemptCount;
    Futures.onCompletion(
        attempt.get(),
        (value, cause) -> {
          if (cause == null) {
            result.complete(value);
          } else if (attemptNumber == attemptCount && !result.isDone()) {
            handleFailure(cause);
          }
        });
  }

  private void handleFailure(Throwable cause) {
    if (RequestException.from(cause).isTransient() && mayRetry.getAsBoolean()) {
      retryTimer = loop.schedule(backoff.takeDelayNanos(), this::runAttempt);
    } else {
      result.completeExceptionally(cause);
    }
  }
}
