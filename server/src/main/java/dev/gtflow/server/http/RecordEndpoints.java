package dev.gtflow.server.http;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.api.graph.SourceKeyRule;
import dev.gtflow.api.plan.JobEndpoints;
import dev.gtflow.client.ClusterConnection;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.LineSplitter;
import dev.gtflow.client.UnsupportedInputException;
import dev.gtflow.client.producer.RecordBuffer;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.route.RouteRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The HTTP endpoints that send lines to sources and read records from sinks. */
public final class RecordEndpoints {
  private static final int TIMEOUT_SECONDS = 30;
  private static final long MAX_WAIT_MILLIS = 20_000;

  private static final Map<String, Integer> STATUS_BY_CODE =
      Map.of(
          RouteRequest.UNKNOWN_JOB,
          404,
          ProducerErrors.UNKNOWN_SOURCE,
          404,
          ReadRequest.UNKNOWN_SINK,
          404,
          ReadRequest.INVALID_CURSOR,
          400,
          ReadRequest.CURSOR_TRIMMED,
          410,
          ProducerErrors.RETIRED,
          410,
          ProducerErrors.WRONG_PATH,
          409,
          ProducerErrors.INPUT_MISMATCH,
          409,
          ProducerErrors.UNVERIFIABLE_REPEAT,
          409,
          ProducerErrors.TOO_MANY_PRODUCERS,
          429);

  /** The body of a successful send. */
  record Saved(long nextSequence) {}

  /** The body of a refused send that would leave a gap. */
  record SequenceGap(String code, String message, long expectedSequence) {}

  private final ClusterConnection connection;
  private final EventLoop jsonLoop;

  /** Creates the endpoints on the node's own connection to its cluster. */
  public RecordEndpoints(Environment environment, ClusterConnection connection) {
    this.connection = connection;
    jsonLoop = environment.createLoop("http-json");
  }

  public List<HttpRoute> listRoutes() {
    return List.of(
        new HttpRoute(
            "POST",
            "/v1/jobs/{job}/sources/{source}/records",
            Permission.PRODUCE,
            List.of("producer", "sequence", "replay"),
            this::sendRecords),
        new HttpRoute(
            "GET",
            "/v1/jobs/{job}/sinks/{sink}/records",
            Permission.READ,
            List.of("cursor", "waitMillis"),
            this::readRecords));
  }

  private CompletableFuture<HttpReply> sendRecords(HttpCall call) {
    String producerId =
        call.findQueryParameter("producer")
            .orElseThrow(() -> createBadRequest("the query parameter producer is required"));
    long sequence =
        findNumber(call, "sequence")
            .orElseThrow(() -> createBadRequest("the query parameter sequence is required"));
    try {
      ProducerRequest.checkNewProducerId(producerId);
    } catch (IllegalArgumentException e) {
      throw createBadRequest(requireNonNull(e.getMessage()));
    }
    String replay = call.findQueryParameter("replay").orElse("false");
    boolean isReplay = replay.equalsIgnoreCase("true");
    if (!isReplay && !replay.equalsIgnoreCase("false")) {
      throw createBadRequest("replay must be true or false, got \"" + replay + "\"");
    }
    RecordBuffer lines = splitBody(call.body());
    return callWithRoutes(
            call,
            call.getPathParameter("source"),
            routes -> {
              JobEndpoints.Endpoint source = routes.getSource(call.getPathParameter("source"));
              if (!source.acceptsLines()) {
                throw createBadRequest(
                    "source \""
                        + source.name()
                        + "\" does not take plain lines; use the Java client");
              }
              return RelayClient.submitRecords(
                  routes,
                  source,
                  producerId,
                  new NumberedRecords(sequence, lines.getRecordCount(), lines.toBytes()),
                  isReplay);
            })
        .thenApply(
            nextSequence ->
                nextSequence >= sequence
                    ? HttpReply.createJson(200, new Saved(nextSequence))
                    : HttpReply.createJson(
                        409,
                        new SequenceGap(
                            "sequence_gap",
                            "sequence is %s, but producer \"%s\" has sent %s records"
                                .formatted(sequence, producerId, nextSequence),
                            nextSequence)));
  }

  private CompletableFuture<HttpReply> readRecords(HttpCall call) {
    long waitMillis = Math.min(findNumber(call, "waitMillis").orElse(0L), MAX_WAIT_MILLIS);
    Optional<Cursor> cursor;
    try {
      cursor =
          call.findQueryParameter("cursor").filter(text -> !text.isEmpty()).map(Cursor::decode);
    } catch (IllegalArgumentException e) {
      throw new HttpException(400, ReadRequest.INVALID_CURSOR, requireNonNull(e.getMessage()));
    }
    return callWithRoutes(
            call,
            call.getPathParameter("sink"),
            routes ->
                SinkPage.read(
                    connection,
                    call.getPathParameter("job"),
                    routes.getSink(call.getPathParameter("sink")).name(),
                    cursor,
                    waitMillis))
        .thenApplyAsync(page -> new HttpReply(200, HttpReply.JSON, page.toJson()), jsonLoop);
  }

  /** Runs {@code action} on the main loop once the job's routes are known, with a timeout. */
  private <T> CompletableFuture<T> callWithRoutes(
      HttpCall call, String endpointName, Function<RouteWatcher, CompletableFuture<T>> action) {
    return CompletableFuture.completedFuture(call.getPathParameter("job"))
        .thenComposeAsync(
            jobName ->
                addTimeout(connection.watchRoutes(jobName).whenEndpointResolved(endpointName)),
            connection.getLoop())
        .thenComposeAsync(routes -> addTimeout(action.apply(routes)), connection.getLoop())
        .exceptionally(
            cause -> {
              RequestException failure = RequestException.from(cause);
              Integer status = STATUS_BY_CODE.get(failure.getCode());
              throw status == null
                  ? failure
                  : new HttpException(status, failure.getCode(), failure.getMessage());
            });
  }

  private <T> CompletableFuture<T> addTimeout(CompletableFuture<T> future) {
    String message =
        "the job did not respond within " + TIMEOUT_SECONDS + " s; repeat the same request";
    Cancellable timeout =
        connection
            .getLoop()
            .schedule(
                SECONDS.toNanos(TIMEOUT_SECONDS),
                () ->
                    future.completeExceptionally(
                        new RequestException(RequestException.TIMEOUT, message)));
    return future.whenComplete((value, failure) -> timeout.cancel());
  }

  private static RecordBuffer splitBody(Bytes body) {
    RecordBuffer lines = new RecordBuffer();
    try {
      LineSplitter.splitLines(
          body,
          (array, offset, length) -> lines.addRecord(SourceKeyRule.NONE, array, offset, length));
    } catch (UnsupportedInputException e) {
      throw BodyEncoding.createError(e.getFormatName());
    } catch (IllegalArgumentException e) {
      throw new HttpException(413, "record_too_large", e.getMessage() + "; nothing was saved");
    }
    return lines;
  }

  private static Optional<Long> findNumber(HttpCall call, String name) {
    Optional<String> text = call.findQueryParameter(name);
    if (text.isPresent() && !text.get().matches("[0-9]{1,18}")) {
      throw createBadRequest(name + " must have 1 to 18 digits, got \"" + text.get() + "\"");
    }
    return text.map(Long::parseLong);
  }

  private static HttpException createBadRequest(String message) {
    return new HttpException(400, "bad_request", message);
  }
}
