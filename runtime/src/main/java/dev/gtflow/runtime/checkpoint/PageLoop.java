package dev.gtflow.runtime.checkpoint;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Reads pages one after another, without a chain of futures that grows with their number. */
public final class PageLoop {
  private PageLoop() {}

  /**
   * Applies {@code step} to {@code firstPage} and to each page that it returns. The result
   * completes when a step returns empty or fails.
   *
   * @param <P> a page's index, or its read if that is already in flight
   */
  public static <P> CompletableFuture<Void> forEachPage(
      P firstPage, Function<P, CompletableFuture<Optional<P>>> step) {
    CompletableFuture<Void> result = new CompletableFuture<>();
    runStep(firstPage, step, result);
    return result;
  }

  private static <P> void runStep(
      P page, Function<P, CompletableFuture<Optional<P>>> step, CompletableFuture<Void> result) {
    step.apply(page)
        .thenAccept(
            next ->
                next.ifPresentOrElse(
                    nextPage -> runStep(nextPage, step, result), () -> result.complete(null)))
        .exceptionally(
            failure -> {
              result.completeExceptionally(failure);
              return null;
            });
  }
}
