package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.wire.Bytes;
import java.util.function.IntConsumer;

/** Queues the records that a channel has received for processing. */
@FunctionalInterface
public interface RecordConsumer {
  /** Reports the size of each processed slice of {@code records} before the next checkpoint. */
  void submit(int senderPartition, Bytes records, IntConsumer onBytesProcessed);
}
