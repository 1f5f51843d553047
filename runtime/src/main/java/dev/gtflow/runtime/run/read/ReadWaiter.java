package dev.gtflow.runtime.run.read;

import java.util.concurrent.CompletableFuture;

/** Blocks a task until a read has completed. */
public interface ReadWaiter {
  /** Returns once {@code read}, which other loops complete, is done. It may throw to cancel. */
  void await(CompletableFuture<?> read);
}
