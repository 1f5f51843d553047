package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * A small producer's batches for several partitions, which any node forwards to their tasks without
 * decoding them.
 *
 * @param isUrgent whether the producer waits for a status of one of the batches
 * @param lagNanos the largest {@link ProduceBatch#lagNanos}
 * @param backlogNanos see {@link ProduceBatch#backlogNanos}
 * @param items for each batch its partition, and its length-prefixed {@link IngestItems} form
 */
@MessageType(id = 415)
public record BatchBundle(
    SourceGeneration source,
    long instanceId,
    boolean isUrgent,
    long lagNanos,
    long backlogNanos,
    Bytes items)
    implements Message {
  /** The largest size of the records of one batch. */
  public static final int MAX_RECORD_BYTES = 64 << 10;

  private static final int MAX_BYTES = 4 * MAX_RECORD_BYTES;

  /** The partitions of a source between two repartitionings. */
  public record SourceGeneration(long jobId, int groupId, String sourceName) {}

  public BatchBundle {
    if (items.length() + source.sourceName().length() > MAX_BYTES) {
      throw new IllegalArgumentException("items and sourceName exceed " + MAX_BYTES + " bytes");
    }
  }

  /** Returns the batches, which a proxy needs only to check or refuse them. */
  public List<ProduceBatch> decodeBatches() {
    List<ProduceBatch> batches = new ArrayList<>();
    for (WireReader reader = new WireReader(items); reader.hasRemaining(); ) {
      TaskId task = new TaskId(source.jobId(), source.groupId(), reader.readVarInt());
      batches.add(
          IngestItems.readBatch(
              new WireReader(reader.readBytes()), new SourcePartition(task, source.sourceName())));
    }
    return batches;
  }
}
