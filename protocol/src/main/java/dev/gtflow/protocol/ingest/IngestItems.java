package dev.gtflow.protocol.ingest;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.protocol.wire.WireReader;
import dev.gtflow.protocol.wire.WireWriter;

/**
 * The form of batches and statuses that pass through a proxy, of which a cluster handles hundreds
 * of thousands a second. Each starts with the producer's instance id. See journal/gateway-proxy.md.
 */
public final class IngestItems {
  private static final ProduceStatus.Code[] CODES = ProduceStatus.Code.values();

  private IngestItems() {}

  /** Writes all but the partition and the producer id, which its grant implies. */
  public static void writeBatch(WireWriter writer, ProduceBatch message) {
    writer.writeFixedLong(message.instanceId());
    writer.writeVarLong(message.grantId());
    writer.writeVarInt(message.attempt());
    writer.writeBoolean(message.isFlush());
    writer.writeBoolean(message.isWindowFull());
    writer.writeVarLong(message.demandBytes());
    writeMillis(writer, message.lagNanos());
    writeMillis(writer, message.backlogNanos());
    writeMillis(writer, message.blockedNanos());
    writePosition(writer, message.batch().start());
    writePosition(writer, message.batch().end());
    writer.writeBytes(message.batch().sequenceGaps());
    writer.writeBytes(message.batch().records());
    writer.writeVarInt(message.batch().uncompressedBytes());
  }

  public static ProduceBatch readBatch(WireReader reader, SourcePartition partition) {
    return new ProduceBatch(
        partition,
        /* producerId= */ "",
        reader.readFixedLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readBoolean(),
        reader.readBoolean(),
        reader.readVarLong(),
        readNanos(reader),
        readNanos(reader),
        readNanos(reader),
        new StreamBatch(
            readPosition(reader),
            readPosition(reader),
            reader.readBytes(),
            reader.readBytes(),
            reader.readVarInt()));
  }

  @SuppressWarnings("EnumOrdinal") // The constants' order is a wire format.
  public static void writeStatus(WireWriter writer, ProduceStatus status) {
    writer.writeFixedLong(status.instanceId());
    writer.writeVarLong(status.task().jobId());
    writer.writeVarInt(status.task().groupId());
    writer.writeVarInt(status.task().partition());
    writer.writeVarLong(status.taskEpoch());
    writer.writeByte(status.code().ordinal());
    writer.writeVarInt(status.attempt());
    writer.writeVarLong(status.receivedSequence());
    writer.writeVarLong(status.processedSequence());
    writer.writeVarLong(status.durableSequence());
    writer.writeVarInt(status.windowBytes());
    writer.writeVarInt(status.senderCount());
    writer.writeVarLong(status.checkpointIntervalNanos());
  }

  public static ProduceStatus readStatus(WireReader reader) {
    long instanceId = reader.readFixedLong();
    return new ProduceStatus(
        new TaskId(reader.readVarLong(), reader.readVarInt(), reader.readVarInt()),
        reader.readVarLong(),
        instanceId,
        CODES[reader.readByte()],
        reader.readVarInt(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarLong(),
        reader.readVarInt(),
        reader.readVarInt(),
        reader.readVarLong());
  }

  public static long readInstanceId(Bytes item) {
    return new WireReader(item).readFixedLong();
  }

  public static void writePosition(WireWriter writer, ProducerPosition position) {
    writer.writeVarLong(position.sequence());
    writer.writeVarLong(position.sentCount() - position.sequence());
    writer.writeFixedInt(position.checksum());
  }

  public static ProducerPosition readPosition(WireReader reader) {
    long sequence = reader.readVarLong();
    return new ProducerPosition(sequence, sequence + reader.readVarLong(), reader.readFixedInt());
  }

  private static void writeMillis(WireWriter writer, long nanos) {
    writer.writeVarLong(NANOSECONDS.toMillis(nanos));
  }

  private static long readNanos(WireReader reader) {
    return MILLISECONDS.toNanos(reader.readVarLong());
  }
}
