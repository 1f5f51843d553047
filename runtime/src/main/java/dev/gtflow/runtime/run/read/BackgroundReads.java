package dev.gtflow.runtime.run.read;

import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.read.RunFetcher.Span;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Loads the pages that attempted reads have missed, while the task goes on. Pages are immutable and
 * a repeated read starts from the present runs, so nothing here can change a read's result. Task
 * loop only.
 */
public final class BackgroundReads {
  /**
   * A batch costs one action of the main loop, and completes with its slowest page. Among many
   * servers, one is always paused by its collector. See journal/overlapped-reads.md.
   */
  private static final int MAX_BATCH_PAGE_COUNT = 4;

  /** Allows 25,000 reads a second at 10 ms. A longer queue at the disk would be hedged. */
  private static final int MAX_LOADING_PAGE_COUNT = 256;

  /** Pages, and the callbacks of the reads that have missed them. */
  private record Batch(
      List<Span> spans, List<Runnable> callbacks, CompletableFuture<List<Bytes>> pages) {
    /** The read of a released run may never complete. */
    boolean isObsolete() {
      return spans.stream().anyMatch(span -> span.run().isReleased());
    }
  }

  private final RunFetcher fetcher;
  private final RandomPageSource source;
  private final ReadWaiter waiter;
  private final Deque<Batch> queuedBatches = new ArrayDeque<>();
  private final List<Batch> loadingBatches = new ArrayList<>();
  private List<Runnable> callbacks = new ArrayList<>();
  private int loadingPageCount;

  BackgroundReads(RunFetcher fetcher, RandomPageSource source, ReadWaiter waiter) {
    this.fetcher = fetcher;
    this.source = source;
    this.waiter = waiter;
  }

  /** Returns a count that grows whenever a read needs a page from a log. */
  public long getReadPageCount() {
    return source.getReadPageCount();
  }

  /**
   * Runs {@code read}, in which a wait for the disk or the network throws a {@link
   * PagesMissingError} instead. Returns false in that case, and {@link #addCallback} must follow.
   */
  public boolean tryRun(Runnable read) {
    beginAttempt();
    boolean isComplete;
    try {
      read.run();
    } catch (PagesMissingError e) {
      // The source has recorded it, also for a caller that has caught the error.
    } finally {
      isComplete = endAttempt();
    }
    return isComplete;
  }

  /** With {@link #endAttempt}, is {@link #tryRun} for a caller that catches the error itself. */
  public void beginAttempt() {
    source.beginAttempt();
  }

  /** Returns false if the attempt has missed pages. */
  public boolean endAttempt() {
    return source.endAttempt();
  }

  /** Has {@link #runCallbacks} run {@code callback} once the last attempt's pages are loaded. */
  public void addCallback(Runnable callback) {
    callbacks.add(callback);
    if (source.getPostponedPageCount() >= MAX_BATCH_PAGE_COUNT) {
      startReads();
    }
  }

  /** Starts to load all missed pages, without waiting for a full batch. */
  public void startReads() {
    if (!callbacks.isEmpty()) {
      queuedBatches.add(
          new Batch(source.takePostponedPages(), callbacks, new CompletableFuture<>()));
      callbacks = new ArrayList<>();
    }
    startQueuedBatches();
  }

  /**
   * Loads the pages that attempts without a callback have missed, for a reader that never blocks.
   * The future completes on any thread, or never if a run is released. Its result makes those pages
   * the most recent ones.
   */
  public CompletableFuture<Runnable> loadMissedPages() {
    List<Span> spans = source.takePostponedPages();
    Batch batch = new Batch(spans, List.of(), fetcher.fetchPages(spans));
    return batch.pages.thenApply(pages -> () -> addPages(batch));
  }

  /** Returns whether pages wait for their turn, so that further attempts would gain nothing. */
  public boolean isSaturated() {
    return !queuedBatches.isEmpty();
  }

  /** Blocks until {@link #runCallbacks} has work. A callback must be pending. */
  public void awaitBatch() {
    startReads();
    if (loadingBatches.stream().noneMatch(Batch::isObsolete)) {
      waiter.await(
          CompletableFuture.anyOf(
              loadingBatches.stream().map(Batch::pages).toArray(CompletableFuture<?>[]::new)));
    } else {
      loadingBatches.stream()
          .filter(Batch::isObsolete)
          .forEach(batch -> batch.pages.complete(List.of()));
    }
  }

  /** Runs the callbacks of the loaded batches, each while its pages are the most recent ones. */
  public void runCallbacks() {
    for (int index = 0; index < loadingBatches.size(); ) {
      Batch batch = loadingBatches.get(index);
      if (!batch.pages.isDone()) {
        index++;
        continue;
      }
      loadingBatches.remove(index);
      loadingPageCount -= batch.spans.size();
      startQueuedBatches();
      addPages(batch);
      batch.callbacks.forEach(Runnable::run);
    }
  }

  private void addPages(Batch batch) {
    if (!batch.isObsolete()) {
      source.addPages(batch.spans, batch.pages.join());
    }
  }

  private void startQueuedBatches() {
    while (!queuedBatches.isEmpty() && loadingPageCount < MAX_LOADING_PAGE_COUNT) {
      Batch queued = queuedBatches.remove();
      loadingPageCount += queued.spans.size();
      loadingBatches.add(
          new Batch(queued.spans, queued.callbacks, fetcher.fetchPages(queued.spans)));
    }
  }
}
