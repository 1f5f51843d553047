package dev.gtflow.runtime.host;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.checkpoint.CheckpointPage;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.task.Milestone;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * Reads a parent's checkpoints for a child of a split or merge. Most of them are fetched while the
 * parent still runs, so that the pause covers only the last few. Main loop only.
 */
final class ParentLog {
  private final NodeServices services;
  private final TaskId parent;
  private final BooleanSupplier isActive;
  private final Deque<CheckpointPage> pages = new ArrayDeque<>();
  private long nextIndex;

  /** The parent trims its log until then, which may make the fetched pages useless. */
  private boolean isFinal;

  ParentLog(NodeServices services, TaskId parent, BooleanSupplier isActive) {
    this.services = services;
    this.parent = parent;
    this.isActive = isActive;
  }

  /** Completes when the present end of the log is reached. */
  CompletableFuture<Void> prefetchPages() {
    return RangeChangeService.awaitUnlessRemoved(services, parent, Milestone.TRIMMED, isActive)
        .thenCompose(trimmed -> fetchRemainingPages());
  }

  private CompletableFuture<Void> fetchRemainingPages() {
    return fetchPage(StateTransfer.Purpose.COPY)
        .thenCompose(
            page ->
                page.entries().isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : fetchRemainingPages());
  }

  /** Waits for the parent's final checkpoint, and returns the next page, or empty at the end. */
  CompletableFuture<Optional<CheckpointPage>> readPage() {
    if (isFinal && !pages.isEmpty()) {
      return CompletableFuture.completedFuture(Optional.of(pages.remove()));
    }
    return fetchPage(StateTransfer.Purpose.FINAL_STATE)
        .thenApply(
            page -> {
              isFinal = true;
              return Optional.ofNullable(pages.poll());
            });
  }

  private CompletableFuture<CheckpointPage> fetchPage(StateTransfer.Purpose purpose) {
    return StateTransfer.fetchPage(
            services, new StateTransfer.ReadCheckpoints(parent, 0, purpose, nextIndex), isActive)
        .thenApply(
            page -> {
              if (page.firstIndex() > nextIndex) {
                pages.clear();
              }
              if (!page.entries().isEmpty()) {
                pages.add(page);
              }
              nextIndex = page.getNextIndex();
              return page;
            });
  }
}
