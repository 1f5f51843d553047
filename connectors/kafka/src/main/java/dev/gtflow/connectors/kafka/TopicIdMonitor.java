package dev.gtflow.connectors.kafka;

import java.lang.reflect.Field;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;

/**
 * Detects that a consumer or producer has resolved a topic's name to another id. No other client
 * can tell, since it may ask a broker whose metadata lags. kafka-clients has no accessor for a
 * client's metadata, so that is read by reflection.
 */
final class TopicIdMonitor {
  private final TopicDescription topic;
  private volatile boolean hasSeenOtherId;

  TopicIdMonitor(TopicDescription topic) {
    this.topic = topic;
  }

  /** Call it before {@code consumer} uses the topic. */
  void monitorConsumer(KafkaConsumer<?, ?> consumer) {
    monitorClient(readField(KafkaConsumer.class, consumer, "delegate"));
  }

  /** Call it before {@code producer} uses the topic. */
  void monitorProducer(KafkaProducer<?, ?> producer) {
    monitorClient(producer);
  }

  boolean hasSeenOtherId() {
    return hasSeenOtherId;
  }

  /** Every update is checked, because a lagging broker can restore the expected id. */
  private void monitorClient(Object client) {
    Metadata metadata = (Metadata) readField(client.getClass(), client, "metadata");
    metadata.addClusterUpdateListener(
        cluster -> {
          if (!metadata
              .topicIds()
              .getOrDefault(topic.name(), topic.topicId())
              .equals(topic.topicId())) {
            hasSeenOtherId = true;
          }
        });
  }

  private static Object readField(Class<?> type, Object client, String fieldName) {
    try {
      Field field = type.getDeclaredField(fieldName);
      field.setAccessible(true);
      return field.get(client);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("cannot read field " + fieldName + " of " + type, e);
    }
  }
}
