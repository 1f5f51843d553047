package dev.gtflow.connectors.kafka;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads ranges of one partition. It owns {@code consumer}.
 *
 * @param timeout the longest time without progress
 */
record PartitionScanner(
    KafkaConsumer<String, byte[]> consumer, TopicPartition partition, Duration timeout)
    implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);

  /**
   * Passes the records that Kafka still has in a range to {@code visitor}, until it returns false.
   * The last list may exceed {@code endOffset}.
   */
  void scanRecords(
      long startOffset, long endOffset, Predicate<List<ConsumerRecord<String, byte[]>>> visitor) {
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    if (consumer.position(partition) < startOffset) {
      consumer.seek(partition, startOffset);
    }
    long offset = -1;
    long progressNanos = 0;
    while (consumer.position(partition) < endOffset) {
      if (consumer.position(partition) > offset) {
        offset = consumer.position(partition);
        progressNanos = System.nanoTime();
      } else if (System.nanoTime() - progressNanos > timeout.toNanos()) {
        throw new TimeoutException(
            "the broker returns no records of %s from offset %d; it may be a former leader"
                .formatted(partition, offset));
      }
      if (!visitor.test(consumer.poll(POLL_TIMEOUT).records(partition))) {
        return;
      }
    }
  }

  @Override
  public void close() {
    consumer.close();
  }
}
