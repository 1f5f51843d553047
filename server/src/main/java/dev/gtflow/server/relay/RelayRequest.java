package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.route.TaskResponse;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;

/**
 * Passes the records of an HTTP request to the relay task of its producer.
 *
 * @param isReplay whether a repeat that is too old to verify is skipped by its numbers
 * @param isReserved whether the sender has reserved the id at the source's partitions
 * @param isAbandoning whether the missing records before the body are given up
 */
@MessageType(id = 430)
record RelayRequest(
    SourcePartition partition,
    String producerId,
    NumberedRecords body,
    boolean isReplay,
    boolean isReserved,
    @Since(FormatLevel.V3) boolean isAbandoning)
    implements Message {
  /** Error code: the relay does not know the id, and {@code isReserved} is false. */
  static final String NOT_RESERVED = "producer_not_reserved";

  /** How long the relay holds a request before its sender must repeat it. */
  static final int MAX_WAIT_MILLIS = 2_000;

  /** The producer's record count. If it is below the request's sequence, nothing was saved. */
  record Response(long taskEpoch, long nextSequence) implements TaskResponse {}
}
