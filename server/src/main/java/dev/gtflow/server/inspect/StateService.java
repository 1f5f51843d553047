package dev.gtflow.server.inspect;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.evolution.ScalarText;
import dev.gtflow.api.internal.graph.Stage;
import dev.gtflow.api.internal.graph.StageKind;
import dev.gtflow.api.internal.plan.ChainPlan;
import dev.gtflow.api.internal.plan.ExecutionPlan;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.protocol.admin.AccessState;
import dev.gtflow.protocol.admin.AdminErrors;
import dev.gtflow.protocol.admin.Retries;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;
import dev.gtflow.runtime.chain.KeyImage;
import dev.gtflow.runtime.node.NodeServices;
import dev.gtflow.runtime.spec.JobDefinitions;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads and replaces a key's state as JSON, through the task that owns the key. */
public final class StateService {
  private static final long CALL_TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** A class of its own, since a mapper takes long to create and most nodes never need it. */
  private static final class Json {
    static final ObjectMapper MAPPER =
        new ObjectMapper()
            .enable(
                DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS,
                DeserializationFeature.FAIL_ON_TRAILING_TOKENS,
                DeserializationFeature.FAIL_ON_READING_DUP_TREE_KEY)
            .configure(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES, false);
  }

  private final NodeServices services;

  public StateService(NodeServices services) {
    this.services = services;
  }

  /** Any thread may call this. */
  public CompletableFuture<AccessState.Response> accessState(AccessState request) {
    return CompletableFuture.supplyAsync(() -> translateRequest(request), services.getMainLoop())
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

  private KeyImage.Request translateRequest(AccessState request) {
    JobInfo job =
        services
            .cluster()
            .findJob(request.jobName())
            .orElseThrow(
                () ->
                    new RequestException(
                        AdminErrors.UNKNOWN_JOB, "no job is named \"" + request.jobName() + "\""));
    try {
      ExecutionPlan plan = JobDefinitions.decodeDefinition(job).plan();
      Stage stage = plan.graph().getStage(request.stageName());
      if (stage.key().isEmpty()
          || stage.kind() == StageKind.SOURCE
          || stage.kind() == StageKind.SINK) {
        throw new IllegalArgumentException("stage \"" + stage.name() + "\" has no keyed state");
      }
      Bytes key = encodeKey(stage.key().get().schema(), request.key());
      ChainPlan chain = plan.getChainOf(stage.name());
      TaskId task =
          new TaskId(
              job.id(),
              chain.groupId(),
              Partitioner.computePartition(
                  key.array(), key.offset(), key.length(), chain.partitionCount()));
      Schema schema = KeyImage.createSchema(stage);
      if (request.replacementJson().isEmpty()) {
        return new KeyImage.Request(
            task, stage.name(), key, schema, Optional.empty(), Optional.empty());
      }
      if (!(Json.MAPPER.readTree(request.replacementJson().get())
          instanceof ObjectNode replacement)) {
        throw new IllegalArgumentException("the state must be one JSON object");
      }
      Optional<Integer> version =
          Optional.ofNullable(replacement.remove("version"))
              .map(text -> HexFormat.fromHexDigits(text.asText()));
      Encoder image = new Encoder();
      JsonEncoder.writeValue(schema, replacement, image);
      return new KeyImage.Request(
          task, stage.name(), key, schema, Optional.of(Bytes.wrap(image.toByteArray())), version);
    } catch (IllegalArgumentException | JsonProcessingException e) {
      throw new RequestException(AdminErrors.INVALID_REQUEST, String.valueOf(e.getMessage()));
    }
  }

  private static Bytes encodeKey(Schema schema, String text) throws JsonProcessingException {
    Encoder key = new Encoder();
    if (schema.fields().isEmpty()) {
      ScalarText.writeValue(schema, text, key);
    } else {
      JsonEncoder.writeValue(schema, Json.MAPPER.readTree(text), key);
    }
    Bytes field = Bytes.wrap(key.toByteArray());
    return schema.isByteSequence() ? new WireReader(field).readBytes() : field;
  }

  private static AccessState.Response printImage(Schema schema, Bytes image) {
    WireWriter records = new WireWriter();
    records.writeBytes(image);
    String members =
        new SinkBatch(0, 0, 0, 1, records.toBytes(), schema).toJson().get(0).substring(1);
    return new AccessState.Response(
        "{\"version\":\"" + HexFormat.of().toHexDigits(image.computeChecksum()) + "\"," + members);
  }
}
