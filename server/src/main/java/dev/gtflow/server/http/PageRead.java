package dev.gtflow.server.http;

import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Fetches and renders one page within a lease of memory. HTTP thread only. */
final class PageRead {
  /** Covers the blocks that are fetched for one page, and then its JSON. */
  static final int BULK_PAGE_BYTES = 8 << 20;

  /** Starts a {@link SinkPage#read} or a {@link GroupPage#read}. */
  interface Fetcher {
    CompletableFuture<? extends JsonPage> fetchPage(
        Supplier<CompletableFuture<Void>> reserveMemory);
  }

  private final Fetcher fetcher;
  private final HttpMemory.Lease lease;
  private final Executor executor;
  private final Executor jsonExecutor;
  private final CompletableFuture<Bytes> json = new CompletableFuture<>();
  private int reservedBytes;
  private int waitCount;

  private PageRead(
      Fetcher fetcher, HttpMemory.Lease lease, Executor executor, Executor jsonExecutor) {
    this.fetcher = fetcher;
    this.lease = lease;
    this.executor = executor;
    this.jsonExecutor = jsonExecutor;
  }

  /** Returns the JSON on {@code executor}. Failing it there frees the lease. */
  static CompletableFuture<Bytes> readJson(
      Fetcher fetcher, HttpMemory.Lease lease, Executor executor, Executor jsonExecutor) {
    PageRead read = new PageRead(fetcher, lease, executor, jsonExecutor);
    // The second step runs after the replies have taken their own memory.
    Futures.onCompletion(
        read.json, (json, cause) -> executor.execute(() -> lease.resetTo(0)), executor);
    read.fetchPage();
    return read.json;
  }

  private void fetchPage() {
    CompletableFuture<Void> fetchEnd = new CompletableFuture<>();
    continueWith(
        fetcher.fetchPage(() -> reserveForBlocks(fetchEnd)),
        page -> {
          fetchEnd.complete(null);
          renderPage(
              page,
              page.batches().isEmpty() ? 0 : Math.max(reservedBytes, HttpMemory.MAX_SMALL_BYTES));
        });
  }

  /** Called on the main loop. */
  private CompletableFuture<Void> reserveForBlocks(CompletableFuture<Void> fetchEnd) {
    CompletableFuture<Void> granted = new CompletableFuture<>();
    executor.execute(
        () -> {
          if (!json.isDone()
              && !fetchEnd.isDone()
              && reserveMemory(BULK_PAGE_BYTES, () -> granted.complete(null))) {
            granted.complete(null);
          }
        });
    return granted;
  }

  /** A page that has to wait for memory is dropped, and fetched again afterwards. */
  private void renderPage(JsonPage page, int maxBytes) {
    if (reserveMemory(maxBytes, this::fetchPage)) {
      continueWith(
          CompletableFuture.supplyAsync(() -> page.renderJson(maxBytes), jsonExecutor),
          rendered -> {
            if (rendered.length() <= maxBytes || maxBytes != HttpMemory.MAX_SMALL_BYTES) {
              json.complete(rendered);
            } else {
              renderPage(page, BULK_PAGE_BYTES);
            }
          });
    }
  }

  /** Returns true, or returns false and runs {@code onGranted} later. */
  private boolean reserveMemory(int byteCount, Runnable onGranted) {
    if (byteCount <= reservedBytes) {
      return true;
    }
    lease.resetTo(0);
    int waitNumber = ++waitCount;
    boolean isGranted =
        lease.growTo(
            byteCount,
            () -> {
              if (waitNumber == waitCount && !json.isDone()) {
                reservedBytes = byteCount;
                onGranted.run();
              }
            });
    reservedBytes = isGranted ? byteCount : 0;
    return isGranted;
  }

  private <T> void continueWith(CompletableFuture<T> step, Consumer<T> action) {
    Futures.onCompletion(
        step,
        (value, cause) -> {
          if (cause != null) {
            json.completeExceptionally(cause);
          } else if (!json.isDone()) {
            action.accept(value);
          }
        },
        executor);
  }
}
