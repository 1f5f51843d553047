package dev.gtflow.runtime.source;

import dev.gtflow.protocol.ingest.IngestItems;
import dev.gtflow.protocol.ingest.ProduceBatch;
import dev.gtflow.protocol.ingest.SourcePartition;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.MalformedDataException;
import dev.gtflow.protocol.wire.WireReader;
import java.util.List;
import java.util.function.Consumer;

/** The batches that a proxy has collected from its producers for the tasks of one node. */
@MessageType(id = 417)
record ForwardedBatches(List<ForwardedBatches.Group> groups) implements Message {
  /**
   * The batches for one partition.
   *
   * @param lagNanos the producers' lag, averaged by bytes
   * @param backlogNanos the least of their backlogs
   * @param items length-prefixed batches in their {@link IngestItems} form
   */
  record Group(
      SourcePartition partition, boolean isUrgent, long lagNanos, long backlogNanos, Bytes items) {
    /** The proxy has checked only the lengths, so a client's malformed batch is dropped here. */
    void forEachBatch(Consumer<ProduceBatch> consumer) {
      for (WireReader reader = new WireReader(items); reader.hasRemaining(); ) {
        WireReader item = new WireReader(reader.readBytes());
        ProduceBatch batch;
        try {
          batch = IngestItems.readBatch(item, partition);
        } catch (MalformedDataException | IllegalArgumentException e) {
          continue;
        }
        consumer.accept(batch);
      }
    }
  }
}
