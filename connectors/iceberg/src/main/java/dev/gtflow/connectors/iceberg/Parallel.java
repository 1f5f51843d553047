package dev.gtflow.connectors.iceberg;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Runs the reads and writes of files on all cores. */
final class Parallel {
  private Parallel() {}

  static ExecutorService createExecutor() {
    return Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors());
  }

  /** Returns or throws only when every task has ended, so that none outlives a retry. */
  static <T> List<T> computeAll(List<Supplier<T>> tasks, ExecutorService executor) {
    List<CompletableFuture<T>> results =
        tasks.stream().map(task -> CompletableFuture.supplyAsync(task, executor)).toList();
    CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new)).join();
    return results.stream().map(CompletableFuture::join).toList();
  }

  /** Waits for a task whose result and failure no longer matter. */
  static void awaitEnd(CompletableFuture<?> task) {
    task.handle((result, failure) -> true).join();
  }
}
