package dev.gtflow.connectors.kafka;

import dev.gtflow.connectors.common.ConnectorException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;

/**
 * A connector's connection to Kafka. Its position is kept in a compacted topic of its own, which
 * unlike a consumer group's offsets has neither a size limit of a few kilobytes nor an expiry.
 */
final class KafkaSession {
  private static final String HEARTBEAT_KEY = "heartbeat";
  private static final long HEARTBEAT_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(4);

  private final KafkaProducer<String, byte[]> producer;
  private final KafkaTopics topics;
  private final TopicPartition statePartition;
  private final TopicDescription topic;
  private final Map<String, String> state;
  private final TopicIdMonitor topicIdMonitor;
  private long lastCommitNanos = System.nanoTime();

  KafkaSession(
      KafkaProducer<String, byte[]> producer,
      KafkaTopics topics,
      TopicPartition statePartition,
      TopicDescription topic,
      Map<String, String> state) {
    this.producer = producer;
    this.topics = topics;
    this.statePartition = statePartition;
    this.topic = topic;
    this.state = state;
    topicIdMonitor = new TopicIdMonitor(topic);
    topicIdMonitor.monitorProducer(producer);
  }

  /** Commits an entry without meaning, and returns its offset. */
  static long commitHeartbeat(
      KafkaProducer<String, byte[]> producer, TopicPartition statePartition) {
    producer.beginTransaction();
    Future<RecordMetadata> result =
        producer.send(
            new ProducerRecord<>(
                statePartition.topic(), statePartition.partition(), HEARTBEAT_KEY, new byte[0]));
    producer.commitTransaction();
    return KafkaTopics.awaitResult(result).offset();
  }

  /** Returns the topic that the connector reads or writes. */
  TopicDescription getTopic() {
    return topic;
  }

  List<TopicPartition> fetchPartitionsWithLeader() {
    return topics.describeTopic(topic.name()).partitions().stream()
        .filter(info -> info.leader() != null && !info.leader().isEmpty())
        .map(info -> new TopicPartition(topic.name(), info.partition()))
        .toList();
  }

  Map<TopicPartition, ListOffsetsResultInfo> fetchLogEnds(Set<TopicPartition> partitions) {
    return topics.fetchLogEnds(partitions);
  }

  /** Includes the new {@code consumer} in {@link #requireSameTopic}. */
  void monitorConsumer(KafkaConsumer<?, ?> consumer) {
    topicIdMonitor.monitorConsumer(consumer);
  }

  /** Kafka's clients would continue silently in a topic that was deleted and created again. */
  TopicDescription requireSameTopic() {
    if (!topicIdMonitor.hasSeenOtherId()) {
      TopicDescription current = topics.describeTopic(topic.name());
      if (current.topicId().equals(topic.topicId())) {
        return current;
      }
    }
    throw ConnectorException.createReplacedError("topic \"" + topic.name() + "\"");
  }

  Optional<String> findState(String key) {
    return Optional.ofNullable(state.get(key));
  }

  /** Returns the entries, ordered by their last change before this session. */
  Map<String, String> getState() {
    return Collections.unmodifiableMap(state);
  }

  /**
   * Only a commit tells an idle instance that a newer one has fenced it. It writes {@code
   * repeatedKeys} again, in case Kafka has lost them.
   */
  void commitHeartbeatIfDue(String... repeatedKeys) {
    if (System.nanoTime() - lastCommitNanos >= HEARTBEAT_INTERVAL_NANOS) {
      Map<String, String> entries = new HashMap<>(Map.of(HEARTBEAT_KEY, ""));
      for (String key : repeatedKeys) {
        findState(key).ifPresent(value -> entries.put(key, value));
      }
      commitRecords(List.of(), unused -> entries);
    }
  }

  /** Commits the state entries that have changed, if there are any. */
  void commitState(Map<String, String> entries) {
    Map<String, String> changes = new HashMap<>(entries);
    changes.entrySet().removeAll(state.entrySet());
    if (!changes.isEmpty()) {
      commitRecords(List.of(), unused -> changes);
    }
  }

  /** Commits records, and the state entries for their metadata, in one transaction. */
  void commitRecords(
      List<ProducerRecord<String, byte[]>> records,
      Function<List<RecordMetadata>, Map<String, String>> entryFactory) {
    producer.beginTransaction();
    List<Future<RecordMetadata>> results = records.stream().map(producer::send).toList();
    if (!records.isEmpty()) {
      producer.flush();
      requireSameTopic();
    }
    Map<String, String> entries =
        entryFactory.apply(results.stream().map(KafkaTopics::awaitResult).toList());
    entries.forEach(
        (key, value) ->
            producer.send(
                new ProducerRecord<>(
                    statePartition.topic(),
                    statePartition.partition(),
                    key,
                    value.getBytes(StandardCharsets.UTF_8))));
    // Throws if any of the sends failed.
    producer.commitTransaction();
    state.putAll(entries);
    lastCommitNanos = System.nanoTime();
  }
}
