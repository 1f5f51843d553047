package dev.gtflow.runtime.host;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.checkpoint.CheckpointPage;
import dev.gtflow.runtime.host.StateTransfer.ReadCheckpoints;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.TaskSpec;
import dev.gtflow.storage.Log;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the durable entries of a running task's checkpoint log through its owner, for a {@link
 * Standby}. Main loop only.
 */
final class LogFollower {
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(15);

  /** A standby that has caught up may follow for a long time, and each poll wakes the owner. */
  private static final long READY_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private static final long RETRY_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** After this many empty pages in a row, the task is moved without waiting for a checkpoint. */
  private static final int MAX_EMPTY_PAGE_COUNT = 20;

  private final NodeServices services;
  private final TaskSpec spec;
  private final Runnable onReady;
  private final Runnable onGap;
  private final CompletableFuture<Log> ownedLog = new CompletableFuture<>();
  private CompletableFuture<Optional<CheckpointPage>> nextPage = new CompletableFuture<>();

  /** It is 0 until an entry has been read. */
  private long nextIndex;

  private int emptyPageCount;
  private boolean isReady;
  private boolean isStopped;

  /**
   * Creates a follower.
   *
   * @param onReady runs when a move would lose the least work, or when the owner does not answer
   * @param onGap runs if the owner has trimmed entries that were not read yet
   */
  LogFollower(NodeServices services, TaskSpec spec, Runnable onReady, Runnable onGap) {
    this.services = services;
    this.spec = spec;
    this.onReady = onReady;
    this.onGap = onGap;
  }

  /** Returns the next entries when there are any, or empty once the follower has stopped. */
  CompletableFuture<Optional<CheckpointPage>> readPage() {
    if (isStopped) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    nextPage = new CompletableFuture<>();
    fetchPage();
    return nextPage;
  }

  void stopReading() {
    isStopped = true;
    nextPage.complete(Optional.empty());
  }

  /** Returns whether {@code log} has every entry after those that were read. */
  boolean isContinuedBy(Log log) {
    return nextIndex == 0 || (log.getFirstIndex() <= nextIndex && nextIndex <= log.getEndIndex());
  }

  /** Returns a future that the {@link Standby} completes with the log of the new epoch. */
  CompletableFuture<Log> getOwnedLog() {
    return ownedLog;
  }

  private void fetchPage() {
    EventLoop loop = services.getMainLoop();
    long deadlineNanos = loop.nowNanos() + RETRY_TIMEOUT_NANOS;
    StateTransfer.fetchPage(
            services,
            new ReadCheckpoints(
                spec.id(),
                spec.epoch() - 1,
                spec.isRetired() ? StateTransfer.Purpose.COPY : StateTransfer.Purpose.IMPORT,
                nextIndex),
            () -> !isStopped && loop.nowNanos() < deadlineNanos)
        // A future would swallow an exception of the handlers.
        .whenComplete(
            (page, failure) ->
                loop.execute(failure == null ? () -> handlePage(page) : this::handleFailure));
  }

  private void handleFailure() {
    if (!isStopped) {
      reportReady();
      schedulePoll();
    }
  }

  private void reportReady() {
    isReady = true;
    onReady.run();
  }

  private void schedulePoll() {
    long delayNanos = isReady ? READY_POLL_INTERVAL_NANOS : POLL_INTERVAL_NANOS;
    services.getMainLoop().schedule(delayNanos, this::fetchPage);
  }

  private void handlePage(CheckpointPage page) {
    if (isStopped) {
      return;
    }
    if (page.entries().isEmpty()) {
      if (++emptyPageCount == MAX_EMPTY_PAGE_COUNT) {
        reportReady();
      }
      schedulePoll();
    } else if (nextIndex > 0 && page.firstIndex() != nextIndex) {
      onGap.run();
    } else {
      // Directly after a checkpoint, senders have the least input to replay.
      if (emptyPageCount > 0) {
        reportReady();
      }
      emptyPageCount = 0;
      nextIndex = page.getNextIndex();
      nextPage.complete(Optional.of(page));
    }
  }
}
