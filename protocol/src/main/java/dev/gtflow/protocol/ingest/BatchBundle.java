package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import java.util.List;

/** A small producer's batches for several partitions, which any node forwards to their tasks. */
@MessageType(id = 415)
public record BatchBundle(List<ProduceBatch> batches) implements Message {
  /** The largest total size of the records in one bundle. */
  public static final int MAX_RECORD_BYTES = 64 << 10;
}
