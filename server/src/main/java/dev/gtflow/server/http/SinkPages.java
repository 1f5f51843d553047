package dev.gtflow.server.http;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.gtflow.client.Cursor;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.MemoryBudget;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.wire.Bytes;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages as JSON within the memory budget. Equal long polls share one page, which stays cached
 * briefly, so the followers of a sink soon have the same cursors and cost one read together. HTTP
 * thread only.
 */
final class SinkPages {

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

    /** The first offset of each partition with records in the page. */
    volatile Map<TaskId, Long> firstOffsets = Map.of();

    // Whether those records are still stored: the running check, and one that has not begun.
    CompletableFuture<?> lastCheck = json;
    @Nullable CompletableFuture<Boolean> nextCheck;
  }

  private final JobCalls calls;
  private final EventLoop jsonLoop;
  private final MemoryBudget cacheMemory;
  private final Map<Query, Read> sharedReads = new HashMap<>();

  SinkPages(Environment environment, JobCalls calls) {
    this.calls = calls;
    jsonLoop = environment.createLoop("http-json");
    cacheMemory = environment.getMemoryBudget().createShare().createShare();
  }

  EventLoop getJsonLoop() {
    return jsonLoop;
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
    if (shared == null) {
      return read.json;
    }
    return checkStored(query, read, call.executor())
        .thenCompose(
            isStored ->
                isStored || call.disconnection().isDone() ? read.json : readPage(query, call));
  }

  /**
   * A trim may have ended between the fetch and a later request, so a check must begin after that.
   */
  private CompletableFuture<Boolean> checkStored(Query query, Read read, Executor executor) {
    if (read.nextCheck != null) {
      return read.nextCheck;
    }
    CompletableFuture<Boolean> check =
        read.lastCheck
            .thenComposeAsync(
                unused -> {
                  read.nextCheck = null;
                  return calls.callWithRoutes(
                      query.jobName(),
                      query.sinkName(),
                      new CompletableFuture<>(),
                      routes -> areStored(routes, query.sinkName(), read.firstOffsets));
                },
                executor)
            .whenCompleteAsync(
                (isStored, cause) -> {
                  if (cause != null || !isStored) {
                    sharedReads.remove(query, read);
                  }
                },
                executor);
    read.lastCheck = check;
    read.nextCheck = check;
    return check;
  }

  private static CompletableFuture<Boolean> areStored(
      RouteWatcher routes, String sinkName, Map<TaskId, Long> offsets) {
    if (offsets.keySet().stream().anyMatch(task -> routes.findOwner(task) == null)) {
      return CompletableFuture.completedFuture(false);
    }
    CompletableFuture<Map<TaskId, FindOffset.Response>> lookup =
        TaskCall.startAll(
            routes,
            List.copyOf(offsets.keySet()),
            task -> new FindOffset(task, sinkName, FindOffset.DELETED_END),
            FindOffset.Response.class);
    CompletableFuture<Boolean> result =
        lookup.thenApply(
            responses ->
                responses.entrySet().stream()
                    .allMatch(
                        first ->
                            first.getValue().offset() <= offsets.getOrDefault(first.getKey(), 0L)));
    Futures.onCompletion(result, (unused, cause) -> lookup.cancel(false));
    return result;
  }

  private Read startRead(Query query, HttpMemory.Lease lease, Executor executor) {
    Read read = new Read();
    if (query.isShareable()) {
      sharedReads.put(query, read);
    }
    PageRead.Fetcher fetcher =
        reserveMemory ->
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
                .thenApply(
                    page -> {
                      read.firstOffsets = page.collectFirstOffsets();
                      return page;
                    });
    CompletableFuture<Bytes> result = PageRead.readJson(fetcher, lease, executor, jsonLoop);
    Futures.onCompletion(
        read.abandonment,
        (unused, cause) ->
            result.completeExceptionally(Retries.createUnavailable("the client has left")));
    Futures.onCompletion(
        result,
        (json, cause) -> {
          if (cause == null) {
            read.json.complete(json);
          } else {
            read.json.completeExceptionally(cause);
          }
          if (cause != null
              || read.firstOffsets.isEmpty()
              || !tryCachePage(query, read, json.length(), executor)) {
            sharedReads.remove(query, read);
          }
        });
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
