package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;

/**
 * Carries records to a source task. An empty batch asks for a {@link ProduceStatus}.
 *
 * @param attempt rises whenever the producer rewinds, so that it rewinds once for each loss
 * @param isFlush whether the producer is waiting, so that the task should checkpoint now
 */
@MessageType(id = 412)
public record ProduceBatch(
    SourcePartition partition,
    String producerId,
    long instanceId,
    long grantId,
    int attempt,
    boolean isFlush,
    StreamBatch batch)
    implements Message {}
