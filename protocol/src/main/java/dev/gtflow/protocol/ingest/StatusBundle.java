package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;

/**
 * The statuses of several partitions, from the node that forwarded a producer's batches.
 *
 * @param items length-prefixed statuses in their {@link IngestItems} form
 */
@MessageType(id = 416)
public record StatusBundle(Bytes items) implements Message {}
