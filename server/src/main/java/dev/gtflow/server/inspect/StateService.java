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
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.client.RecordJsonWriter;
import dev.gtflow.protocol.admin.AccessState;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.range.RangeLookup;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.runtime.chain.KeyImage;
import dev.gtflow.runtime.host.JobCodeLoader;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.io.IOException;
import java.util.HexFormat;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Reads and replaces a key's state as JSON, through the task that owns the key. */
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

  /** Any thread may call this. */
  public CompletableFuture<AccessState.Response> accessState(AccessState request) {
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(this::prepareCall, services.getMainLoop())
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
                    .thenApply(response -> printImage(call.schema(), response.image())));
  }

  /**
   * A restarted or lagging node may not know the job. Only the job's code has the key's codec, and
   * the states that built-in operators have gained since the deploy.
   */
  private CompletableFuture<KeyImage.Request> prepareCall(AccessState request) {
    CompletableFuture<KeyImage.Request> call =
        viewRefresher
            .get()
            .thenApply(refreshed -> getJob(request))
            .thenCompose(
                job ->
                    codeLoader
                        .loadJob(job)
                        .thenApplyAsync(
                            code -> translateRequest(request, job, code), services.getMainLoop()));
    services
        .getMainLoop()
        .schedule(
            PREPARATION_TIMEOUT_NANOS,
            () ->
                call.completeExceptionally(
                    Retries.createUnavailable(
                        "this node cannot load job \"" + request.jobName() + "\" yet")));
    return call;
  }

  private JobInfo getJob(AccessState request) {
    return services
        .cluster()
        .findJob(request.jobName())
        .orElseThrow(
            () ->
                new RequestException(
                    AdminErrors.UNKNOWN_JOB, "no job is named \"" + request.jobName() + "\""));
  }

  private static KeyImage.Request translateRequest(
      AccessState request, JobInfo job, LoadedJob code) {
    try {
      ExecutionPlan plan = JobDefinitions.decodeDefinition(job).plan();
      Stage stage = code.graph().getStage(request.stageName());
      if (stage.key().isEmpty()
          || stage.kind() == StageKind.SOURCE
          || stage.kind() == StageKind.SINK) {
        throw new IllegalArgumentException("stage \"" + stage.name() + "\" has no keyed state");
      }
      Bytes key =
          encodeKey(
              Objects.requireNonNull(code.getCode(stage.name()).keyCodec()),
              stage.key().get().schema(),
              request.key());
      ChainPlan chain = plan.getChainOf(stage.name());
      TaskId task =
          new TaskId(
              job.id(),
              chain.groupId(),
              new RangeLookup(job.getRangeMap(chain.groupId()))
                  .selectPartition(
                      Partitioner.computeRoutingHash(key.array(), key.offset(), key.length())));
      Schema schema = KeyImage.createSchema(stage);
      if (request.replacementJson().isEmpty()) {
        return new KeyImage.Request(
            task, stage.name(), key, schema, Optional.empty(), Optional.empty());
      }
      if (!(Json.parseJson(request.replacementJson().get()) instanceof ObjectNode replacement)) {
        throw new IllegalArgumentException("the state must be one JSON object");
      }
      Optional<Integer> version =
          Optional.ofNullable(replacement.remove("version"))
              .map(text -> HexFormat.fromHexDigits(text.asText()));
      Encoder image = new Encoder();
      JsonEncoder.writeValue(schema, replacement, image);
      return new KeyImage.Request(
          task, stage.name(), key, schema, Optional.of(Bytes.wrap(image.toByteArray())), version);
    } catch (IllegalArgumentException | IOException e) {
      throw new RequestException(AdminErrors.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static Bytes encodeKey(Codec<?> codec, Schema schema, String text) throws IOException {
    Encoder key = new Encoder();
    if (schema.fields().isEmpty()) {
      ScalarText.writeValue(schema, text, key);
    } else {
      JsonEncoder.writeValue(schema, Json.parseJson(text), key);
    }
    Bytes field = Bytes.wrap(key.toByteArray());
    // A custom codec without a record form of its own keeps the length.
    return (schema.isByteSequence() && Codecs.normalize(codec).equals(codec))
        ? new WireReader(field).readBytes()
        : field;
  }

  private static AccessState.Response printImage(Schema schema, Bytes image) {
    String members = RecordJsonWriter.formatExactly(schema, image).substring(1);
    return new AccessState.Response(
        "{\"version\":\"" + HexFormat.of().toHexDigits(image.computeChecksum()) + "\"," + members);
  }
}
