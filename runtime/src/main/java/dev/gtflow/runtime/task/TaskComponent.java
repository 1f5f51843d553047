package dev.gtflow.runtime.task;

import dev.gtflow.runtime.restore.ParentSection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A part of one task that follows its life cycle. Every method is called on the task's loop. */
public interface TaskComponent {
  /**
   * Called after the checkpoint log is replayed. The task processes no input and receives no routed
   * action until every component's future completes, on the task's loop.
   */
  default CompletableFuture<Void> finishRestore() {
    return CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the sections of old tasks that this component reads. Called only if the task imports,
   * before {@link #finishRestore}.
   */
  default List<ParentSection> listParentSections() {
    return List.of();
  }

  /** Called when a split or merge has closed the task for good, before any other task can know. */
  default void onFinalCheckpoint() {}

  /** Returns why this component cannot make progress, if it cannot. */
  default Optional<String> getStallCause() {
    return Optional.empty();
  }

  /**
   * Returns a future that completes when the receiving tasks have acknowledged everything that this
   * component has accepted so far.
   */
  default CompletableFuture<Void> flush() {
    return CompletableFuture.completedFuture(null);
  }

  /** Releases resources when the task is fenced, moved or deleted. Nothing is called afterwards. */
  default void close() {}
}
