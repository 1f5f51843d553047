package dev.gtflow.runtime.checkpoint;

import java.util.concurrent.CompletableFuture;

/** Makes a task's processed input safe to acknowledge, and releases its output. */
public interface Committer {
  /** Returns whether {@link #commit} has anything to do. */
  boolean hasChanges();

  /** Returns whether the changes, of which there are some, may all wait for a later commit. */
  default boolean canDeferChanges() {
    return false;
  }

  /**
   * Called repeatedly while a commit is due. Returns false while it must wait, as when too many are
   * in flight. Changes then accumulate.
   */
  boolean prepareCommit();

  /** Precedes a scheduled commit, with the time of the task's loop. */
  default void setTimeNanos(long nowNanos) {}

  /** Starts a commit of all changes. Futures complete in order, on the task's loop. */
  CompletableFuture<Void> commit();
}
