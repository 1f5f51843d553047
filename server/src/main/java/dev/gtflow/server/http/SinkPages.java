package dev.gtflow.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.client.Cursor;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.wire.Bytes;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Reads pages as JSON within the memory budget. Equal long polls share one page, which stays cached
 * briefly, so the followers of a sink soon have the same cursors and cost one read together. HTTP
 * thread only.
 */
final class SinkPages {
  /** Covers the blocks that are fetched for one page, and then its JSON. */
  private static final int BULK_PAGE_BYTES = 8 << 20;

  private static final long CACHE_MILLIS = 1_000;

  record Query(String jobName, String sinkName, Optional<Cursor> cursor, long waitMillis) {
    /** Other pages must cover what was committed before their own request. */
    boolean isShareable() {
      return waitMillis > 0 && cursor.isPresent();
    }
  }

  private static final class Read {
    final CompletableFuture<Void> abandonment = new CompletableFuture<>();
    final CompletableFuture<Bytes> json = new CompletableFuture<>();
    int clientCount;
  }

  private record RenderedPage(Bytes json, boolean hasRecords) {}

  private final JobCalls calls;
  private final EventLoop jsonLoop;
  private final MemoryBudget cacheMemory;
  private final Map<Query, Read> sharedReads = new HashMap<>();

  SinkPages(Environment environment, JobCalls calls) {
    this.calls = calls;
    jsonLoop = environment.createLoop("http-json");
    cacheMemory = environment.getMemoryBudget().createShare().createShare();
  }

  CompletableFuture<Bytes> readPage(Query query, HttpCall call) {
    Read shared = sharedReads.get(query);
    Read read =
        shared == null ? startRead(query, call.memory().createLease(), call.executor()) : shared;
    read.clientCount++;
    Futures.reportFailure(
        call.disconnection()
            .thenRun(
                () -> {
                  if (--read.clientCount == 0 && !read.json.isDone()) {
                    sharedReads.remove(query, read);
                    read.abandonment.complete(null);
                  }
                }));
    return read.json;
  }

  private Read startRead(Query query, HttpMemory.Lease lease, Executor executor) {
    Read read = new Read();
    if (query.isShareable()) {
      sharedReads.put(query, read);
    }
    Supplier<CompletableFuture<Void>> reserveMemory =
        () -> {
          CompletableFuture<Void> granted = new CompletableFuture<>();
          executor.execute(
              () -> {
                if (!read.json.isDone()
                    && lease.growTo(BULK_PAGE_BYTES, () -> granted.complete(null))) {
                  granted.complete(null);
                }
              });
          return granted;
        };
    Futures.onCompletion(
        calls
            .callWithRoutes(
                query.jobName(),
                query.sinkName(),
                read.abandonment,
                routes ->
                    SinkPage.read(
                        calls.connection(),
                        query.jobName(),
                        routes.getSink(query.sinkName()).name(),
                        query.cursor(),
                        query.waitMillis(),
                        reserveMemory))
            .thenApplyAsync(
                page -> new RenderedPage(page.toJson(), !page.batches().isEmpty()), jsonLoop),
        (page, cause) -> {
          if (cause == null) {
            read.json.complete(page.json());
          } else {
            read.json.completeExceptionally(cause);
          }
          // After the replies have taken their own memory.
          executor.execute(() -> lease.resetTo(0));
          if (cause != null
              || !page.hasRecords()
              || !tryCachePage(query, read, page.json().length(), executor)) {
            sharedReads.remove(query, read);
          }
        },
        executor);
    return read;
  }

  private boolean tryCachePage(Query query, Read read, int byteCount, Executor executor) {
    if (!query.isShareable() || !cacheMemory.tryAcquireBytes(byteCount)) {
      return false;
    }
    jsonLoop.schedule(
        MILLISECONDS.toNanos(CACHE_MILLIS),
        () ->
            executor.execute(
                () -> {
                  sharedReads.remove(query, read);
                  cacheMemory.releaseBytes(byteCount);
                }));
    return true;
  }
}
