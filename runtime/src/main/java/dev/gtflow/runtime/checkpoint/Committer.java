package dev.gtflow.runtime.checkpoint;

import java.util.concurrent.CompletableFuture;

/** Makes a task's processed input safe to acknowledge, and releases its output. */
public interface Committer {
  /** Returns whether {@link #commit} has anything to do. */
  boolean hasChanges();

  /** Returns false while too many commits are in flight. Changes then accumulate. */
  boolean hasCapacity();

  /** Starts a commit of all changes. Futures complete in order, on the task's loop. */
  CompletableFuture<Void> commit();
}
