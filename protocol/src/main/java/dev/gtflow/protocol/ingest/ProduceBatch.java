package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import java.time.Duration;

/**
 * Carries records to a source task. An empty batch asks for a {@link ProduceStatus}.
 *
 * @param producerId names a producer that has no grant yet; may be empty otherwise
 * @param attempt rises whenever the producer rewinds, so that it rewinds once for each loss
 * @param isFlush whether the producer is waiting, so that the task should checkpoint now
 * @param isWindowFull whether further batches wait for a status, so that the task should wake now
 * @param demandBytes the producer's unprocessed bytes for this partition, sent or not
 * @param lagNanos the age of the producer's oldest unacknowledged record for this partition, or 0
 * @param backlogNanos how long the producer's records wait for its slowest partition, if that has
 *     been behind for seconds; otherwise 0
 * @param blockedNanos how long the producer's buffer has been full without a break, or 0
 */
@MessageType(id = 412)
public record ProduceBatch(
    SourcePartition partition,
    String producerId,
    long instanceId,
    long grantId,
    int attempt,
    boolean isFlush,
    boolean isWindowFull,
    long demandBytes,
    long lagNanos,
    long backlogNanos,
    long blockedNanos,
    StreamBatch batch)
    implements Message {
  /** A producer that has been blocked for this long tells every partition, for its idle timers. */
  public static final Duration BLOCK_REPORT_DELAY = Duration.ofMillis(500);

  /** It repeats that report at this interval. */
  public static final Duration BLOCK_REPORT_INTERVAL = Duration.ofSeconds(2);

  public ProduceBatch {
    if (!producerId.isEmpty()) {
      ProducerRequest.checkProducerId(producerId);
    }
  }

  /** Returns whether the producer waits for a status, so that the task should wake now. */
  public boolean isUrgent() {
    return isFlush || isWindowFull || batch.records().isEmpty();
  }
}
