package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import dev.gtflow.protocol.wire.Bytes;

/**
 * Passes the records of an HTTP request to the relay task of its producer.
 *
 * @param sequence the producer's count of records before these
 */
@MessageType(id = 430)
record RelayRequest(
    SourcePartition partition, String producerId, long sequence, int recordCount, Bytes records)
    implements Message {
  /** The producer's record count. If it is below the request's sequence, nothing was saved. */
  record Response(long taskEpoch, long nextSequence) implements TaskResponse {}
}
