package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/** Makes a source task or a relay task refuse a producer id from now on. */
@MessageType(id = 411)
public record RetireProducerRequest(SourcePartition partition, String producerId)
    implements Message {
  public RetireProducerRequest {
    ProducerRequest.checkProducerId(producerId);
  }
}
