package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import java.util.List;

/** The statuses of several partitions, from the node that forwarded a producer's batches. */
@MessageType(id = 416)
public record StatusBundle(List<ProduceStatus> statuses) implements Message {}
