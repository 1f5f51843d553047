package dev.gtflow.runtime.source;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;

/**
 * A task's statuses for the producers of one proxy.
 *
 * @param items length-prefixed statuses in their {@link dev.gtflow.protocol.ingest.IngestItems}
 *     form
 */
@MessageType(id = 418)
record ForwardedStatuses(Bytes items) implements Message {}
