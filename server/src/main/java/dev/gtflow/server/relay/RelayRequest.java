package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;

/**
 * Passes the records of an HTTP request to the relay task of its producer.
 *
 * @param isReplay whether a repeat that is too old to verify is skipped by its numbers
 */
@MessageType(id = 430)
record RelayRequest(
    SourcePartition partition, String producerId, NumberedRecords body, boolean isReplay)
    implements Message {
  /** The producer's record count. If it is below the request's sequence, nothing was saved. */
  record Response(long taskEpoch, long nextSequence) implements TaskResponse {}
}
