package dev.gtflow.server.http;

import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.SinkConversion;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.read.EncodedChunk;
import dev.gtflow.protocol.read.FindOffset;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.route.TaskResponse;
import dev.gtflow.runtime.task.TaskLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The HTTP endpoint for a sample of a sink's latest records, each as JSON text. */
public final class LatestRecords {
  static final String PATH = "/v1/jobs/{job}/sinks/{sink}/latest";

  private static final int RECORD_COUNT = 20;
  private static final int MAX_PARTITION_COUNT = 5;
  private static final int MAX_TEXT_LENGTH = 2_000;
  private static final int MAX_RESPONSE_BYTES = 256 << 10;

  /** Records have no times of their own, so it looks for partitions that wrote in these periods. */
  private static final List<Duration> PERIODS =
      List.of(Duration.ofSeconds(10), Duration.ofMinutes(5), Duration.ofHours(6));

  /** A record's {@code text} is cut at {@link #MAX_TEXT_LENGTH}. */
  record LatestRecord(int partition, long offset, String text, boolean truncated) {}

  private record Span(TaskId task, long startOffset, long endOffset) {}

  private final JobCalls calls;
  private final LongSupplier clock;

  /** An error of the wall {@code clock} only changes which partitions are sampled. */
  public LatestRecords(ClusterConnection connection, LongSupplier clock) {
    calls = new JobCalls(connection);
    this.clock = clock;
  }

  public HttpRoute createRoute() {
    return new HttpRoute("GET", PATH, Permission.READ, this::handleCall)
        .withAccess(Access.READ, "sink");
  }

  private CompletableFuture<HttpReply> handleCall(HttpCall call) {
    HttpMemory.Lease lease = call.memory().createLease();
    CompletableFuture<Void> granted = new CompletableFuture<>();
    if (lease.growTo(PageRead.BULK_PAGE_BYTES, () -> granted.complete(null))) {
      granted.complete(null);
    }
    Futures.reportFailure(call.disconnection().thenRun(() -> granted.cancel(false)));
    String sinkName = call.getPathParameter("sink");
    return granted
        .thenCompose(
            unused ->
                calls.callWithRoutes(
                    call.getPathParameter("job"),
                    sinkName,
                    call.disconnection(),
                    routes -> new Read(routes, sinkName).start()))
        .thenApplyAsync(
            renderer -> HttpReply.createJson(200, Map.of("records", renderer.get())),
            call.executor())
        .whenCompleteAsync((reply, failure) -> lease.resetTo(0), call.executor());
  }

  private static List<LatestRecord> renderRecords(
      SinkConversion conversion, Map<TaskId, List<EncodedChunk>> chunksByTask) {
    List<LatestRecord> records = new ArrayList<>();
    chunksByTask.forEach(
        (task, chunks) -> {
          for (EncodedChunk chunk : chunks) {
            long offset = chunk.firstOffset();
            for (String text : conversion.createBatch(task, chunk.decode()).toJson()) {
              int length = Math.min(text.length(), MAX_TEXT_LENGTH);
              records.add(
                  new LatestRecord(
                      task.partition(),
                      offset++,
                      text.substring(0, length),
                      length < text.length()));
            }
          }
        });
    return records;
  }

  /** One request's calls of the sink's tasks. Main loop only. */
  private final class Read {
    private final RouteWatcher routes;
    private final JobEndpoints.Endpoint sink;
    private final CompletableFuture<Supplier<List<LatestRecord>>> result =
        new CompletableFuture<>();

    Read(RouteWatcher routes, String sinkName) {
      this.routes = routes;
      sink = routes.getSink(sinkName);
    }

    /** Returns the rendering, which must stay off the main loop. A failure ends the calls. */
    CompletableFuture<Supplier<List<LatestRecord>>> start() {
      List<TaskId> tasks =
          sink.generations().stream()
              .flatMap(each -> routes.collectReadableRanges(each.groupId()).keySet().stream())
              .toList();
      CompletableFuture<Supplier<List<LatestRecord>>> renderer =
          findOffsets(tasks, FindOffset.DELETED_END)
              .thenCompose(this::findStoredSpans)
              .thenCompose(spans -> selectRecentSpans(spans, 0))
              .thenCompose(this::readSpans);
      Futures.onCompletion(
          renderer,
          (value, cause) -> {
            if (cause == null) {
              result.complete(value);
            } else {
              result.completeExceptionally(cause);
            }
          });
      return result;
    }

    private CompletableFuture<List<Span>> findStoredSpans(Map<TaskId, Long> starts) {
      return callTasks(
              List.copyOf(starts.keySet()),
              task ->
                  ReadRequest.createProbe(
                      task, sink.name(), ReadRequest.EARLIEST, Optional.empty()),
              ReadRequest.Response.class)
          .thenApply(
              probes ->
                  new TreeMap<>(probes)
                      .descendingMap().entrySet().stream()
                          .map(
                              probe ->
                                  new Span(
                                      probe.getKey(),
                                      Math.max(0, starts.getOrDefault(probe.getKey(), 0L)),
                                      probe.getValue().endOffset()))
                          .filter(span -> span.startOffset() < span.endOffset())
                          .toList());
    }

    /** Keeps the spans with records in the shortest period that has any. */
    private CompletableFuture<List<Span>> selectRecentSpans(List<Span> spans, int periodIndex) {
      if (spans.size() <= MAX_PARTITION_COUNT || periodIndex == PERIODS.size()) {
        return CompletableFuture.completedFuture(spans);
      }
      long timeMillis = clock.getAsLong() - PERIODS.get(periodIndex).toMillis();
      return findOffsets(spans.stream().map(Span::task).toList(), timeMillis)
          .thenCompose(
              offsets -> {
                List<Span> recent =
                    spans.stream()
                        .filter(
                            span ->
                                offsets.getOrDefault(span.task(), Long.MAX_VALUE)
                                    < span.endOffset())
                        .toList();
                return recent.isEmpty()
                    ? selectRecentSpans(spans, periodIndex + 1)
                    : CompletableFuture.completedFuture(recent);
              });
    }

    private CompletableFuture<Supplier<List<LatestRecord>>> readSpans(List<Span> spans) {
      List<Span> selected = spans.subList(0, Math.min(spans.size(), MAX_PARTITION_COUNT));
      SinkConversion conversion =
          new SinkConversion(sink.schema(), routes.listSchemaChanges(sink.name()));
      Map<TaskId, List<EncodedChunk>> chunks = new TreeMap<>();
      return TaskLoop.awaitAll(
              selected,
              span ->
                  readChunks(
                      span,
                      Math.max(
                          span.startOffset(), span.endOffset() - RECORD_COUNT / selected.size()),
                      chunks.computeIfAbsent(span.task(), unused -> new ArrayList<>())))
          .thenApply(unused -> () -> renderRecords(conversion, chunks));
    }

    /** A response may end at a block's end, before that of {@code span}. */
    private CompletableFuture<Void> readChunks(Span span, long offset, List<EncodedChunk> chunks) {
      ReadRequest request =
          new ReadRequest(
              span.task(),
              sink.name(),
              offset,
              Optional.empty(),
              MAX_RESPONSE_BYTES,
              false,
              0,
              false);
      return callTasks(List.of(span.task()), task -> request, ReadRequest.Response.class)
          .thenCompose(
              responses -> {
                long nextOffset = offset;
                for (ReadRequest.Response response : responses.values()) {
                  for (EncodedChunk chunk : response.chunks()) {
                    if (nextOffset < span.endOffset()) {
                      chunks.add(chunk.slice(offset, span.endOffset()));
                      nextOffset = chunk.getEndOffset();
                    }
                  }
                }
                return nextOffset == offset || nextOffset >= span.endOffset()
                    ? CompletableFuture.completedFuture(null)
                    : readChunks(span, nextOffset, chunks);
              });
    }

    private CompletableFuture<Map<TaskId, Long>> findOffsets(List<TaskId> tasks, long timeMillis) {
      return callTasks(
              tasks,
              task -> new FindOffset(task, sink.name(), timeMillis),
              FindOffset.Response.class)
          .thenApply(
              responses ->
                  responses.entrySet().stream()
                      .collect(
                          Collectors.toMap(Map.Entry::getKey, entry -> entry.getValue().offset())));
    }

    private <R extends Record & TaskResponse> CompletableFuture<Map<TaskId, R>> callTasks(
        List<TaskId> tasks, Function<TaskId, Message> requestFactory, Class<R> responseType) {
      CompletableFuture<Map<TaskId, R>> responses =
          TaskCall.startAllStored(routes, tasks, requestFactory, responseType);
      Futures.onCompletion(result, (value, cause) -> responses.cancel(false));
      return responses;
    }
  }
}
