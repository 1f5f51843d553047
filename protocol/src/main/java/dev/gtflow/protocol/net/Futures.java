package dev.gtflow.protocol.net;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a chain of futures. A dropped {@link CompletableFuture} hides any exception of its stages,
 * so that a bug would stall its caller without a trace.
 */
public final class Futures {
  private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

  private Futures() {}

  /**
   * Passes the outcome of {@code future} to {@code callback}, and logs what the callback throws.
   */
  public static <T> void onCompletion(
      CompletableFuture<T> future, BiConsumer<? super T, Throwable> callback) {
    onCompletion(future, callback, Runnable::run);
  }

  /** Like {@link #onCompletion(CompletableFuture, BiConsumer)}, on {@code executor}. */
  public static <T> void onCompletion(
      CompletableFuture<T> future, BiConsumer<? super T, Throwable> callback, Executor executor) {
    reportFailure(
        future.handleAsync(
            (value, failure) -> {
              callback.accept(value, failure);
              return null;
            },
            executor));
  }

  /** Logs a failure of {@code future}, unless it is a cancellation or a transient request error. */
  public static void reportFailure(CompletableFuture<?> future) {
    future.exceptionally(
        failure -> {
          logFailure(failure);
          return null;
        });
  }

  private static void logFailure(Throwable failure) {
    if (failure instanceof CancellationException
        || failure.getCause() instanceof CancellationException) {
      return;
    }
    RequestException error = RequestException.from(failure);
    if (error.getCode().equals(RequestException.INTERNAL)) {
      LOG.error("an asynchronous operation failed unexpectedly", failure);
    } else if (!error.isTransient()) {
      LOG.info("an asynchronous operation ended with {}: {}", error.getCode(), error.getMessage());
    }
  }
}
