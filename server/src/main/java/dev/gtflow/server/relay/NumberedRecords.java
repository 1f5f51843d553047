package dev.gtflow.server.relay;

import dev.gtflow.protocol.wire.Bytes;

/**
 * The length-prefixed records of one HTTP request.
 *
 * @param sequence the producer's count of records before these
 */
public record NumberedRecords(long sequence, int recordCount, Bytes records) {}
