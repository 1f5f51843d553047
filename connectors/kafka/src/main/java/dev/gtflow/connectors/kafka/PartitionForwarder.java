package dev.gtflow.connectors.kafka;

import dev.gtflow.client.Producer;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.protocol.net.RequestException;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Sends one Kafka partition through a producer of its own. A partition replays in the same order,
 * so the source recognizes what was sent after the last saved position.
 */
final class PartitionForwarder {
  private final Producer producer;

  /**
   * The start of each run of consecutive offsets. Markers, aborted records and tombstones end one.
   */
  private final NavigableMap<Long, Long> offsetByRecordIndex = new TreeMap<>();

  private long sentCount;
  private long nextOffset;

  PartitionForwarder(Producer producer, long sentCount, long nextOffset) {
    this.producer = producer;
    this.sentCount = sentCount;
    this.nextOffset = nextOffset;
    offsetByRecordIndex.put(sentCount, nextOffset);
  }

  long getNextOffset() {
    return nextOffset;
  }

  /** Sends the records of one poll, after which the consumer is at {@code endOffset}. */
  void sendRecords(List<ConsumerRecord<String, byte[]>> records, long endOffset) {
    for (ConsumerRecord<String, byte[]> record : records) {
      byte[] value = record.value();
      if (value != null) {
        skipTo(record.offset());
        try {
          producer.send(value, 0, value.length);
        } catch (RequestException | IllegalArgumentException e) {
          throw new ConnectorException(
              "cannot send offset %d of Kafka partition %d: %s"
                  .formatted(record.offset(), record.partition(), e.getMessage()),
              e,
              ConnectorException.Kind.PERMANENT);
        }
        sentCount++;
        nextOffset++;
      }
    }
    skipTo(endOffset);
  }

  /** Returns the position after the acknowledged records, and forgets earlier offsets. */
  SourcePosition takeAcknowledgedPosition() {
    ResumeToken token = producer.getResumeToken();
    Map.Entry<Long, Long> run = offsetByRecordIndex.floorEntry(token.recordCount());
    offsetByRecordIndex.headMap(run.getKey()).clear();
    return new SourcePosition(run.getValue() + token.recordCount() - run.getKey(), token);
  }

  void flushRecords() {
    producer.flush();
  }

  void abortProducer() {
    producer.abort();
  }

  private void skipTo(long offset) {
    if (offset != nextOffset) {
      nextOffset = offset;
      offsetByRecordIndex.put(sentCount, offset);
    }
  }
}
