package dev.gtflow.connectors.kafka;

import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.internal.graph.DecodedInput;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.List;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** Prepares a topic's records for a source that takes {@link BinaryRecord}s under {@code rule}. */
record BinaryInput(SourceKeyRule rule) {
  /**
   * Throws unless the job waits for the marks of exactly the topic's partitions. Call it with a
   * count that is newer than the polled records, so that none can close a period without a new
   * partition.
   */
  void checkPartitionCount(int partitionCount) {
    int declaredCount = rule.findInputPartitionCount().orElse(partitionCount);
    if (partitionCount > declaredCount) {
      throw new ConnectorException(
          ("the topic has %d partitions, but the source declares %d, so periods would close without"
                  + " the others; upgrade the job with \", %d from TIME\" added to its partition counts,"
                  + " and start this connector again")
              .formatted(partitionCount, declaredCount, partitionCount));
    }
    if (partitionCount < declaredCount) {
      throw new ConnectorException(
          "the topic has %d partitions, but the source declares %d, so no period would close"
              .formatted(partitionCount, declaredCount));
    }
  }

  /** Returns records whose values are the encoded {@link BinaryRecord}s, and so never null. */
  List<ConsumerRecord<String, byte[]>> encodeRecords(List<ConsumerRecord<String, byte[]>> records) {
    return records.stream().map(BinaryInput::encodeRecord).toList();
  }

  private static ConsumerRecord<String, byte[]> encodeRecord(
      ConsumerRecord<String, byte[]> record) {
    byte[] value =
        BinaryRecord.CODEC.encode(
            new BinaryRecord(
                record.partition(),
                Optional.ofNullable(record.key()).map(SizeLimitedConsumer::getKeyBytes),
                DecodedInput.excludeTimestamp(record.timestamp()),
                Optional.ofNullable(record.value())));
    return new ConsumerRecord<>(
        record.topic(),
        record.partition(),
        record.offset(),
        record.timestamp(),
        record.timestampType(),
        record.serializedKeySize(),
        value.length,
        record.key(),
        value,
        record.headers(),
        record.leaderEpoch());
  }
}
