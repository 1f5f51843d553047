package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.KeyExtractor;
import dev.gtflow.api.internal.graph.SourceKeyRule;
import dev.gtflow.client.Producer;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.UnaryOperator;

/**
 * Sends the marks of a replay to a source of events. A mark never goes back, so marks need no
 * deduplication, and have a producer of their own. The caller must flush earlier records first.
 */
final class MarkSender implements AutoCloseable {
  private final Producer producer;
  private final KeyExtractor nameExtractor;
  private final String producerField;
  private final Set<String> producerNames = ConcurrentHashMap.newKeySet();

  MarkSender(Producer producer, SourceKeyRule rule, List<String> declaredNames) {
    this.producer = producer;
    nameExtractor = rule.createKeyExtractor();
    producerField = rule.format().orElseThrow().fields().get(rule.fieldIndex()).name();
    producerNames.addAll(declaredNames);
  }

  /** Returns a converter for one thread, which also notes the producer that each line names. */
  UnaryOperator<Text> observeLines(UnaryOperator<Text> converter) {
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
    for (String name : producerNames) {
      producer.sendLine(
          TableJson.encodeValue(Map.of(producerField, name, "completeBefore", completeBefore)));
    }
    producer.flush();
  }

  @Override
  public void close() {
    producer.abort();
  }
}
