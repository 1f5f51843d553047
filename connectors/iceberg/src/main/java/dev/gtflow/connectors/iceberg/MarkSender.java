package dev.gtflow.connectors.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.client.Producer;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * Sends the marks of a replay to a source of events. A mark never goes back, so marks need no
 * deduplication, and have a producer of their own. The caller must flush earlier records first.
 */
final class MarkSender implements AutoCloseable {
  private final Producer producer;
  private final SourceKeyRule rule;
  private final Set<String> producerNames = ConcurrentHashMap.newKeySet();

  MarkSender(Producer producer, SourceKeyRule rule, List<String> declaredNames) {
    this.producer = producer;
    this.rule = rule;
    producerNames.addAll(declaredNames);
  }

  /** Returns false for a binary source, whose producers are its input partitions. */
  boolean needsLines() {
    return !rule.takesBinaryRecords();
  }

  /** Returns a converter for one thread, which also notes the producer that each line names. */
  UnaryOperator<Text> observeLines(UnaryOperator<Text> converter) {
    KeyExtractor nameExtractor = rule.createKeyExtractor();
    return record -> {
      Text line = converter.apply(record);
      Text name = nameExtractor.extractKey(line);
      if (name.getLength() > 0) {
        producerNames.add(name.toString());
      }
      return line;
    };
  }

  void sendMarks(String completeBefore) {
    if (needsLines()) {
      sendLineMarks(completeBefore);
    } else {
      sendPartitionMarks(completeBefore);
    }
    producer.flush();
  }

  private void sendLineMarks(String completeBefore) {
    String producerField = rule.format().orElseThrow().fields().get(rule.fieldIndex()).name();
    for (String name : producerNames) {
      producer.sendLine(
          TableJson.encodeValue(Map.of(producerField, name, "completeBefore", completeBefore)));
    }
  }

  private void sendPartitionMarks(String completeBefore) {
    // The rule of input partitions has their number as its field index.
    for (int partition = 0; partition < rule.fieldIndex(); partition++) {
      producer.send(
          BinaryRecord.CODEC,
          new BinaryRecord(
              partition,
              Optional.of(BinaryRecord.MARK_KEY.getBytes(UTF_8)),
              0,
              Optional.of(completeBefore.getBytes(UTF_8))));
    }
  }

  @Override
  public void close() {
    producer.abort();
  }
}
