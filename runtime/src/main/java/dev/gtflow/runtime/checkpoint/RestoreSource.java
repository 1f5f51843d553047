package dev.gtflow.runtime.checkpoint;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * A checkpoint log that a task restores from: its own, that of the owner which it is about to
 * replace, or that of an old partition. Used on the task's loop.
 */
@FunctionalInterface
public interface RestoreSource {
  /**
   * Returns one or more entries from {@code fromIndex}, or from the first untrimmed index if that
   * is higher. The result is empty at the end.
   */
  CompletableFuture<Optional<CheckpointPage>> readPage(long fromIndex);
}
