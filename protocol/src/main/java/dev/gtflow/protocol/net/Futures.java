package dev.gtflow.protocol.net;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Ends a chain of futures. A dropped {@link CompletableFuture} hides any exception of its stages,
 * so that a bug would stall its caller without a trace.
 */
public final class Futures {
  private static final Logger LOG = LoggerFactory.getLogger(Futures.class);

  private static final ThreadLocal<Consumer<? super Error>> ERROR_HANDLER =
      ThreadLocal.withInitial(() -> error -> {});

  private Futures() {}

  /**
   * Passes the outcome of {@code future} to {@code callback}, and logs what the callback throws.
   */
  public static <T> void onCompletion(
      CompletableFuture<T> future, BiConsumer<? super T, Throwable> callback) {
    // After each stage of handleAsync, the future's other callbacks would run in a nested call.
    reportFailure(future.handle((value, failure) -> runCallback(callback, value, failure)));
  }

  /** Like {@link #onCompletion(CompletableFuture, BiConsumer)}, on {@code executor}. */
  public static <T> void onCompletion(
      CompletableFuture<T> future, BiConsumer<? super T, Throwable> callback, Executor executor) {
    reportFailure(
        future.handleAsync((value, failure) -> runCallback(callback, value, failure), executor));
  }

  /**
   * Passes each {@link Error} that a callback throws on this thread to {@code handler}, since it
   * may have left the thread's objects inconsistent.
   */
  public static void setThreadErrorHandler(Consumer<? super Error> handler) {
    ERROR_HANDLER.set(handler);
  }

  /** Logs a failure of {@code future}, unless it is a cancellation or a transient request error. */
  public static void reportFailure(CompletableFuture<?> future) {
    future.exceptionally(
        failure -> {
          logFailure(failure);
          return null;
        });
  }

  private static <T> @Nullable Void runCallback(
      BiConsumer<? super T, Throwable> callback, T value, Throwable failure) {
    try {
      callback.accept(value, failure);
      return null;
    } catch (Error e) {
      ERROR_HANDLER.get().accept(e);
      throw e;
    }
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
