package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import java.util.List;

/** Makes a source task or a relay task refuse producer ids from now on. */
@MessageType(id = 411)
public record RetireProducerRequest(SourcePartition partition, List<String> producerIds)
    implements Message {
  /** Confirms that the change is durable. */
  public record Response(long taskEpoch) implements TaskResponse {}

  public RetireProducerRequest {
    producerIds.forEach(ProducerRequest::checkProducerId);
  }
}
