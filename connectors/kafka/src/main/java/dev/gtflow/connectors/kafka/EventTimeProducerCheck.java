package dev.gtflow.connectors.kafka;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.LineValidator;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.connectors.common.ConnectorException;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/**
 * Refuses an event-time producer whose records are in several Kafka partitions. Partitions are read
 * at different speeds, so a mark from one would make the others' records late.
 */
final class EventTimeProducerCheck {
  /** A job declares far fewer producers; the limit bounds the memory for undeclared names. */
  private static final int MAX_PRODUCER_COUNT = 100_000;

  private final KeyExtractor keyExtractor;
  private final Optional<LineValidator> validator;
  private final Map<String, Integer> partitionsByProducer = new HashMap<>();

  /** {@code keyRule} finds the producer's name in a line. */
  EventTimeProducerCheck(SourceKeyRule keyRule) {
    keyExtractor = keyRule.createKeyExtractor();
    validator = keyRule.format().map(LineValidator::new);
  }

  void checkRecords(Iterable<ConsumerRecord<String, byte[]>> records) {
    for (ConsumerRecord<String, byte[]> record : records) {
      if (record.value() != null) {
        checkLine(Text.wrap(record.value(), 0, record.value().length), record.partition());
      }
    }
  }

  private void checkLine(Text line, int partition) {
    String producerName = keyExtractor.extractKey(line).toString();
    Integer earlierPartition = partitionsByProducer.get(producerName);
    // An invalid line, such as a repeated CSV header, moves no mark.
    if ((earlierPartition != null && earlierPartition == partition)
        || producerName.isEmpty()
        || validator.flatMap(lines -> lines.findError(line)).isPresent()) {
      return;
    }
    if (earlierPartition != null) {
      throw new ConnectorException(
          ("the records of event-time producer \"%s\" are in Kafka partitions %d and %d, so the marks of one"
                  + " would make the other's records late; key the topic by the producer's name, or give each"
                  + " partition a producer of its own; --allow-split-producers accepts the late records")
              .formatted(producerName, earlierPartition, partition));
    }
    if (partitionsByProducer.size() < MAX_PRODUCER_COUNT) {
      partitionsByProducer.put(producerName, partition);
    }
  }
}
