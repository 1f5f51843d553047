package dev.gtflow.server.inspect;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.ScalarText;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.client.KeyState;
import dev.gtflow.client.RecordJsonWriter;
import dev.gtflow.client.admin.StateDirectory;
import dev.gtflow.client.admin.StateRoute;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.ReplaceState;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.query.ReadKeys;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.runtime.host.JobCodeLoader;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.query.KeyImage;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.io.IOException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Supplier;

/** Gives readers of state their routes, and replaces a key's state through its task. */
public final class StateService {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);
  private static final long PREPARATION_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A class of its own, since a mapper takes long to create and most nodes never need it. */
  private static final class Json {
    // A map's keys are field names, so their length, number and hash codes are arbitrary.
    static final ObjectMapper MAPPER =
        new ObjectMapper(
                JsonFactory.builder()
                    .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
                    .streamReadConstraints(
                        StreamReadConstraints.builder().maxNameLength(Integer.MAX_VALUE).build())
                    .build())
            .enable(
                DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY);

    /** Keeps each number as its text, since no numeric type has both -0.0 and a decimal's scale. */
    static JsonNode parseJson(String text) throws IOException {
      try (JsonParser parser = MAPPER.createParser(RecordJsonWriter.unescapeInvalidBytes(text));
          TokenBuffer tokens = new TokenBuffer(parser)) {
        for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
          if (token.isNumeric()) {
            tokens.writeString(parser.getText());
          } else {
            tokens.copyCurrentEvent(parser);
          }
        }
        return MAPPER.readValue(tokens.asParser(), JsonNode.class);
      }
    }
  }

  private final NodeServices services;
  private final JobCodeLoader codeLoader;
  private final Supplier<CompletableFuture<Void>> viewRefresher;

  public StateService(
      NodeServices services,
      JobCodeLoader codeLoader,
      Supplier<CompletableFuture<Void>> viewRefresher) {
    this.codeLoader = codeLoader;
    this.viewRefresher = viewRefresher;
    this.services = services;
  }

  /** Registers the requests of clients. */
  public void serveRequests() {
    Messenger messenger = services.messenger();
    messenger.serve(ReplaceState.class, Permission.ADMIN, (peer, request) -> replaceState(request));
    messenger.serve(
        StateRoute.Request.class, Permission.ADMIN, (peer, request) -> findRoute(request));
    messenger.serve(
        StateRoute.EncodeKeys.class, Permission.ADMIN, (peer, request) -> encodeKeys(request));
  }

  /** Returns what this node's own readers of state need. */
  public StateDirectory getDirectory() {
    return new StateDirectory(
        services.getMainLoop(), services.messenger(), this::findRoute, this::encodeKeys);
  }

  /** Any thread may call this. */
  public CompletableFuture<ReplaceState.Response> replaceState(ReplaceState request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(
            unused ->
                callWithJob(
                    viewRefresher,
                    request.jobName(),
                    (job, code) -> translateRequest(request, job, code)),
            services.getMainLoop())
        .thenCompose(
            call ->
                services
                    .messenger()
                    .call(
                        services
                            .cluster()
                            .findOwnerAddress(call.task())
                            .orElseThrow(
                                () ->
                                    Retries.createUnavailable(
                                        "task " + call.task() + " has no owner")),
                        call,
                        KeyImage.Response.class,
                        CALL_TIMEOUT_NANOS)
                    .exceptionally(
                        cause -> {
                          throw request.convertFailure(cause);
                        })
                    .thenApply(
                        response ->
                            new ReplaceState.Response(
                                new KeyState(call.schema(), response.image()).toJson())));
  }

  private CompletableFuture<StateRoute> findRoute(StateRoute.Request request) {
    return callWithJob(
        viewRefresher, request.jobName(), (job, code) -> createRoute(request, job, code));
  }

  /** The caller has a route, with which it compares the schema, so any view of the job serves. */
  private CompletableFuture<StateRoute.EncodedKeys> encodeKeys(StateRoute.EncodeKeys request) {
    boolean isKnown =
        services
            .cluster()
            .findJob(request.jobName())
            .flatMap(
                job ->
                    JobDefinitions.decodeDefinition(job)
                        .plan()
                        .graph()
                        .findStage(request.stageName()))
            .isPresent();
    return callWithJob(
        isKnown ? () -> CompletableFuture.completedFuture(null) : viewRefresher,
        request.jobName(),
        (job, code) -> {
          Stage stage = code.graph().getStage(request.stageName());
          if (stage.key().isEmpty() || request.keys().size() > ReadKeys.MAX_KEY_COUNT) {
            throw new IllegalArgumentException("the stage has no key, or the request too many");
          }
          return new StateRoute.EncodedKeys(
              stage.key().get().schema(),
              request.keys().stream().map(text -> tryEncodeKey(code, stage, text)).toList());
        });
  }

  /**
   * A restarted or lagging node may not know the job until {@code refresh} completes. Only the
   * job's code has the key's codec, and the states that built-in operators have gained since the
   * deploy.
   */
  private <T> CompletableFuture<T> callWithJob(
      Supplier<CompletableFuture<Void>> refresh,
      String jobName,
      BiFunction<JobInfo, LoadedJob, T> action) {
    CompletableFuture<T> call =
        CompletableFuture.completedFuture(refresh)
            .thenCompose(Supplier::get)
            .thenApply(refreshed -> getJob(jobName))
            .thenCompose(
                job ->
                    codeLoader
                        .loadJob(job)
                        .thenApplyAsync(
                            code -> {
                              try {
                                return action.apply(job, code);
                              } catch (IllegalArgumentException e) {
                                throw new RequestException(
                                    AdminErrors.INVALID_REQUEST, String.valueOf(e.getMessage()));
                              }
                            },
                            services.getMainLoop()));
    CompletableFuture<T> result =
        call.whenCompleteAsync((value, cause) -> {}, services.getMainLoop());
    Cancellable timeout =
        services
            .getMainLoop()
            .schedule(
                PREPARATION_TIMEOUT_NANOS,
                () ->
                    result.completeExceptionally(
                        Retries.createUnavailable(
                            "this node cannot load job \"" + jobName + "\" yet")));
    Futures.onCompletion(result, (value, cause) -> timeout.cancel());
    return result;
  }

  private JobInfo getJob(String jobName) {
    return services
        .cluster()
        .findJob(jobName)
        .orElseThrow(
            () ->
                new RequestException(
                    AdminErrors.UNKNOWN_JOB, "no job is named \"" + jobName + "\""));
  }

  private StateRoute createRoute(StateRoute.Request request, JobInfo job, LoadedJob code) {
    Stage stage = code.graph().getStage(request.stageName());
    KeyImage image = new KeyImage(stage, request.stateNames());
    int groupId = getGroupId(job, stage);
    RangeMap ranges = job.getRangeMap(groupId);
    Map<Integer, Peer> owners = new TreeMap<>();
    for (RangeMap.Entry entry : ranges.entries()) {
      services
          .cluster()
          .findOwnerAddress(new TaskId(job.id(), groupId, entry.partition()))
          .ifPresent(owner -> owners.put(entry.partition(), owner));
    }
    return new StateRoute(
        job.id(),
        job.version(),
        groupId,
        ranges,
        owners,
        stage.key().orElseThrow().schema(),
        hasBareKeys(code, stage),
        image.getSchema(),
        image.computeSchemaChecksum());
  }

  private static KeyImage.Request translateRequest(
      ReplaceState request, JobInfo job, LoadedJob code) {
    Stage stage = code.graph().getStage(request.stageName());
    Schema schema = new KeyImage(stage, List.of()).getSchema();
    Bytes key = encodeKey(code, stage, request.key());
    int groupId = getGroupId(job, stage);
    int hash = Partitioner.computeRoutingHash(key.array(), key.offset(), key.length());
    TaskId task =
        new TaskId(
            job.id(), groupId, new RangeLookup(job.getRangeMap(groupId)).selectPartition(hash));
    if (!(parseJson(request.json()) instanceof ObjectNode replacement)) {
      throw new IllegalArgumentException("the state must be one JSON object");
    }
    Optional<Integer> version =
        Optional.ofNullable(replacement.remove("version"))
            .map(text -> HexFormat.fromHexDigits(text.asText()));
    Encoder image = new Encoder();
    JsonEncoder.writeValue(schema, replacement, image);
    return new KeyImage.Request(
        task, stage.name(), key, schema, Bytes.wrap(image.toByteArray()), version);
  }

  private static int getGroupId(JobInfo job, Stage stage) {
    return JobDefinitions.decodeDefinition(job).plan().getChainOf(stage.name()).groupId();
  }

  private static StateRoute.EncodedKey tryEncodeKey(LoadedJob code, Stage stage, String text) {
    try {
      return new StateRoute.EncodedKey(encodeKey(code, stage, text), Optional.empty());
    } catch (IllegalArgumentException e) {
      return new StateRoute.EncodedKey(Bytes.EMPTY, Optional.of(String.valueOf(e.getMessage())));
    }
  }

  private static Bytes encodeKey(LoadedJob code, Stage stage, String text) {
    Schema schema = stage.key().orElseThrow().schema();
    Encoder key = new Encoder();
    if (schema.fields().isEmpty()) {
      ScalarText.writeValue(schema, text, key);
    } else {
      JsonEncoder.writeValue(schema, parseJson(text), key);
    }
    Bytes field = Bytes.wrap(key.toByteArray());
    return hasBareKeys(code, stage) ? new WireReader(field).readBytes() : field;
  }

  /** A custom codec without a record form of its own keeps the length. */
  private static boolean hasBareKeys(LoadedJob code, Stage stage) {
    Codec<?> codec = Objects.requireNonNull(code.getCode(stage.name()).keyCodec());
    return stage.key().orElseThrow().schema().isByteSequence()
        && Codecs.normalize(codec).equals(codec);
  }

  /** Parses JSON whose numbers stay text, or throws an {@link IllegalArgumentException}. */
  public static JsonNode parseJson(String text) {
    try {
      return Json.parseJson(text);
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
