package dev.gtflow.server.relay;

import dev.gtflow.client.route.RouteWatcher;
import dev.gtflow.client.route.TaskCall;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Passes batches from one Kafka connection to the relay task of their topic partitions.
 *
 * @param producerName names the client in the status
 * @param retryMillis how long the client may take to leave a node that has stopped answering
 */
@MessageType(id = 431)
public record KafkaRelayRequest(
    SourcePartition partition, String producerName, int retryMillis, List<KafkaBatch> batches)
    implements Message {
  /** What became of a batch. A refusal stores nothing. */
  public enum Outcome {
    /** The source's tasks have checkpointed its records, and all earlier ones of its stream. */
    STORED,
    /** The relay has never accepted the preceding batch. */
    GAP,
    /** The client must first repeat an earlier batch, or show that it has none. */
    INCOMPLETE,
    /** The stream has a later epoch. */
    FENCED,
    /** Its numbers belong to other records, or were skipped. */
    CONFLICT,
    /** The relay has no capacity for another stream. */
    TOO_MANY_STREAMS
  }

  /** Has one outcome for each batch. */
  public record Response(long taskEpoch, List<Outcome> outcomes) implements TaskResponse {}

  /** Repeats this request until it has a response, or the result is cancelled. Main loop only. */
  public CompletableFuture<Response> startCall(RouteWatcher routes) {
    return TaskCall.start(
        routes, partition.task(), this, Response.class, RelayRequest.MAX_WAIT_MILLIS);
  }
}
