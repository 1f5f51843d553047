package dev.gtflow.server.http;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.format.InvalidRecordException;
import dev.gtflow.api.format.SourceFormat;
import dev.gtflow.api.internal.plan.JobEndpoints;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.RecordSplitter;
import dev.gtflow.client.UnsupportedInputException;
import dev.gtflow.client.route.ClusterConnection;
import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.auth.TokenScope.Access;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.ingest.ProducerRequest;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.read.ReadRequest;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.RecordCursor;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.server.relay.NumberedRecords;
import dev.gtflow.server.relay.RelayClient;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.stream.Stream;

/** The HTTP endpoints that send lines to sources and read records from sinks. */
public final class RecordEndpoints {

  private static final long MAX_BODY_EXPANSION = 4;

  /** The body of a successful send. */
  record Saved(long nextSequence) {}

  /** The body of a refused send that would leave a gap. */
  record SequenceGap(String code, String message, long expectedSequence) {}

  /** Bodies that wait for a stalled partition take no turns from other jobs or producers. */
  private record SubmissionQueue(String jobName, boolean isStalled) {}

  private final JobCalls calls;
  private final SinkPages pages;
  private final GroupEndpoints groups;

  /** A node that is cut off must release its producers, or their keys would look idle. */
  private final JobCalls sendCalls;

  /** Main loop only. */
  private final Map<SubmissionQueue, BulkSubmissions> submissions = new HashMap<>();

  /** Creates the endpoints on the node's own connection to its cluster. */
  public RecordEndpoints(
      Environment environment, ClusterConnection connection, ControlPlane control) {
    calls = new JobCalls(connection);
    sendCalls = new JobCalls(connection, () -> !control.isConnected());
    pages = new SinkPages(environment, calls);
    groups = new GroupEndpoints(calls, pages.getJsonLoop(), environment.createRandom());
  }

  public List<HttpRoute> listRoutes() {
    return Stream.concat(listRecordRoutes().stream(), groups.listRoutes().stream()).toList();
  }

  private List<HttpRoute> listRecordRoutes() {
    return List.of(
        new HttpRoute(
                "POST",
                "/v1/jobs/{job}/sources/{source}/records",
                Permission.PRODUCE,
                List.of("producer", "sequence", "replay", "abandon"),
                this::sendRecords)
            .withAccess(Access.PRODUCE, "source"),
        new HttpRoute(
                "GET",
                "/v1/jobs/{job}/sinks/{sink}/records",
                Permission.READ,
                List.of("cursor", "waitMillis"),
                this::readRecords)
            .withAccess(Access.READ, "sink"));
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
    boolean isReplay = getFlag(call, "replay");
    boolean isAbandoning = getFlag(call, "abandon");
    NumberedRecords lines = splitBody(call.body(), Optional.empty(), sequence);
    String jobName = call.getPathParameter("job");
    String sourceName = call.getPathParameter("source");
    BiFunction<RouteWatcher, NumberedRecords, CompletableFuture<Long>> submitBody =
        (routes, body) -> {
          JobEndpoints.Endpoint source = routes.getSource(sourceName);
          call.getCaller().requireKeys(source.keyRule(), body.records());
          if (isAbandoning) {
            checkAbandonment(body);
            return RelayClient.abandonRecords(routes, source, producerId, sequence);
          }
          return submissions
              .computeIfAbsent(
                  new SubmissionQueue(jobName, call.isStalled()),
                  unused -> new BulkSubmissions(calls.connection().getLoop()))
              .submitBody(
                  body,
                  isReplay,
                  (slice, skipsOld) ->
                      RelayClient.submitRecords(routes, source, producerId, slice, skipsOld));
        };
    return sendCalls
        .callWithRoutes(
            jobName,
            sourceName,
            call.disconnection(),
            routes -> {
              JobEndpoints.Endpoint source = routes.getSource(sourceName);
              if (!source.acceptsLines()) {
                throw createBadRequest(
                    "source \""
                        + source.name()
                        + "\" does not take plain lines; use the Java client");
              }
              Optional<SourceFormat> format = source.keyRule().format();
              if (format.isEmpty() || format.get().syntax() != SourceFormat.Syntax.CSV) {
                return submitBody.apply(routes, lines);
              }
              // Only the main loop knows that rows are not lines here, but it must not split them.
              return CompletableFuture.supplyAsync(
                      () -> splitBody(call.body(), format, sequence), call.executor())
                  .thenCompose(
                      rows ->
                          sendCalls.callWithRoutes(
                              jobName,
                              sourceName,
                              call.disconnection(),
                              current -> submitBody.apply(current, rows)));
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
    long waitMillis = Math.min(findNumber(call, "waitMillis").orElse(0L), SinkPage.MAX_WAIT_MILLIS);
    Optional<Cursor> cursor;
    try {
      cursor =
          call.findQueryParameter("cursor").filter(text -> !text.isEmpty()).map(Cursor::decode);
    } catch (IllegalArgumentException e) {
      throw new HttpException(400, ReadRequest.INVALID_CURSOR, requireNonNull(e.getMessage()));
    }
    return pages
        .readPage(
            new SinkPages.Query(
                call.getPathParameter("job"), call.getPathParameter("sink"), cursor, waitMillis),
            call)
        .thenApply(json -> new HttpReply(200, HttpReply.JSON, json));
  }

  private static NumberedRecords splitBody(
      Bytes body, Optional<SourceFormat> format, long sequence) {
    // A length prefix is longer than the LF that it replaces only for a line of 128 bytes or more.
    WireWriter lines = new WireWriter(body.length() + body.length() / 128 + 16);
    try {
      RecordSplitter.splitRecords(
          body,
          format,
          (record, lineNumber) -> {
            lines.writeBytes(new Bytes(record.getArray(), record.getOffset(), record.getLength()));
            // Each CSV row carries a byte for each column of the header, which a valid row has too.
            if (lines.getSize() > MAX_BODY_EXPANSION * body.length()) {
              throw createBadRequest(
                  "the rows up to line " + lineNumber + " have far fewer columns than the header");
            }
          });
    } catch (InvalidRecordException e) {
      throw new HttpException(400, "invalid_header", e.getMessage() + "; nothing was saved");
    } catch (UnsupportedInputException e) {
      throw BodyEncoding.createError(e.getFormatName());
    } catch (IllegalArgumentException e) {
      throw new HttpException(413, "record_too_large", e.getMessage() + "; nothing was saved");
    }
    return new NumberedRecords(
        sequence, RecordCursor.countRecords(lines.toBytes()), lines.toBytes());
  }

  private static void checkAbandonment(NumberedRecords body) {
    if (body.recordCount() > 0) {
      throw createBadRequest("a request with abandon=true must have an empty body");
    }
  }

  private static boolean getFlag(HttpCall call, String name) {
    String text = call.findQueryParameter(name).orElse("false");
    if (!text.equalsIgnoreCase("true") && !text.equalsIgnoreCase("false")) {
      throw createBadRequest(name + " must be true or false, got \"" + text + "\"");
    }
    return text.equalsIgnoreCase("true");
  }

  static Optional<Long> findNumber(HttpCall call, String name) {
    Optional<String> text = call.findQueryParameter(name);
    if (text.isPresent() && !text.get().matches("[0-9]{1,18}")) {
      throw createBadRequest(name + " must have 1 to 18 digits, got \"" + text.get() + "\"");
    }
    return text.map(Long::parseLong);
  }

  static HttpException createBadRequest(String message) {
    return new HttpException(400, "bad_request", message);
  }
}
