package dev.gtflow.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Saves a sink connector's last record in each partition with its cursor, to detect that Kafka has
 * truncated committed records. A producer learns no leader epoch, so the timestamp identifies it.
 *
 * @param lossEntries state for the next session to commit, since a transaction that finds a loss
 *     fails
 */
record WrittenRecords(KafkaOptions kafka, KafkaSession session, Map<String, String> lossEntries) {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_FETCH_BYTES = 256 << 10;

  private record RecordId(long offset, long timestamp) {}

  /** Returns the state entries for a transaction's records. Throws if an offset was used before. */
  Map<String, String> createEntries(List<RecordMetadata> records) {
    Map<Integer, RecordMetadata> lastRecords = new HashMap<>();
    for (RecordMetadata record : records) {
      // The offset after the saved record belongs to its commit marker, or to an earlier write.
      if (lastRecords.put(record.partition(), record) == null
          && findSavedId(record.partition())
              .filter(id -> id.offset() + 1 >= record.offset() && record.hasOffset())
              .isPresent()) {
        // The next session reports the loss, because no log reaches this offset.
        findSavedId(record.partition())
            .filter(id -> id.offset() >= record.offset())
            .ifPresent(
                id ->
                    lossEntries.put(
                        formatKey(record.partition()), Long.MAX_VALUE + " " + id.timestamp()));
        throw new ConnectorException(
            "Kafka has assigned the offset of " + record + " again",
            null,
            ConnectorException.Kind.TRANSIENT);
      }
    }
    Map<String, String> entries = new HashMap<>();
    lastRecords.values().stream()
        .filter(RecordMetadata::hasOffset)
        .forEach(
            last ->
                entries.put(formatKey(last.partition()), last.offset() + " " + last.timestamp()));
    return entries;
  }

  /** Throws if Kafka has truncated a saved record, unless {@code confirmation} names that loss. */
  void requireNoLoss(String target, @Nullable String confirmation) throws IOException {
    session.commitState(lossEntries);
    lossEntries.clear();
    Map<TopicPartition, RecordId> lostIds = findLostRecords();
    if (lostIds.isEmpty()) {
      return;
    }
    String expectedConfirmation =
        target + "@" + lostIds.values().stream().mapToLong(RecordId::timestamp).max().orElseThrow();
    if (!expectedConfirmation.equals(confirmation)) {
      throw new ConnectorException(
          ("Kafka has lost committed records of %s, as after an unclean leader election. To copy all records,"
                  + " use a new --name and a new topic; to accept the loss, add --continue-from '%s'")
              .formatted(lostIds.keySet(), expectedConfirmation));
    }
    Map<String, String> entries = new HashMap<>();
    lostIds.keySet().forEach(partition -> entries.put(formatKey(partition.partition()), ""));
    session.commitState(entries);
  }

  private Map<TopicPartition, RecordId> findLostRecords() throws IOException {
    Map<TopicPartition, RecordId> uncheckedIds = new HashMap<>();
    for (int index = 0; index < session.getTopic().partitions().size(); index++) {
      TopicPartition partition = new TopicPartition(session.getTopic().name(), index);
      findSavedId(index).ifPresent(id -> uncheckedIds.put(partition, id));
    }
    Map<TopicPartition, RecordId> lostIds = new HashMap<>();
    if (uncheckedIds.isEmpty()) {
      return lostIds;
    }
    try (KafkaConsumer<String, byte[]> consumer =
        kafka.createConsumer(READ_UNCOMMITTED, MAX_FETCH_BYTES)) {
      List<TopicPartition> partitions = List.copyOf(uncheckedIds.keySet());
      // Only a suspected loss needs the replicas, to rule out a former leader's end offset.
      if (!selectIdsFrom(uncheckedIds, consumer.endOffsets(partitions)).isEmpty()) {
        lostIds.putAll(
            selectIdsFrom(uncheckedIds, kafka.fetchLatestEndOffsets(partitions, READ_UNCOMMITTED)));
        uncheckedIds.keySet().removeAll(lostIds.keySet());
      }
      lostIds.putAll(
          findReplacedRecords(
              consumer, selectIdsFrom(uncheckedIds, consumer.beginningOffsets(partitions))));
    } catch (TopicAuthorizationException e) {
      // Earlier releases needed no such permission.
      System.err.println(
          "gtflow: without permission to read the topic, a loss of its records may go unnoticed");
    }
    session.requireSameTopic();
    return lostIds;
  }

  private static Map<TopicPartition, RecordId> selectIdsFrom(
      Map<TopicPartition, RecordId> ids, Map<TopicPartition, Long> minOffsets) {
    Map<TopicPartition, RecordId> selectedIds = new HashMap<>(ids);
    selectedIds
        .entrySet()
        .removeIf(id -> id.getValue().offset() < requireNonNull(minOffsets.get(id.getKey())));
    return selectedIds;
  }

  private Map<TopicPartition, RecordId> findReplacedRecords(
      KafkaConsumer<String, byte[]> consumer, Map<TopicPartition, RecordId> ids)
      throws IOException {
    Map<TopicPartition, RecordId> replacedIds = new HashMap<>();
    Set<TopicPartition> uncheckedPartitions = new HashSet<>(ids.keySet());
    consumer.assign(uncheckedPartitions);
    ids.forEach((partition, id) -> consumer.seek(partition, id.offset()));
    long timeoutNanos = kafka.getRequestTimeout().toNanos();
    long progressNanos = System.nanoTime();
    while (!uncheckedPartitions.isEmpty()) {
      ConsumerRecords<String, byte[]> records = consumer.poll(POLL_TIMEOUT);
      for (TopicPartition partition : records.nextOffsets().keySet()) {
        RecordId id = requireNonNull(ids.get(partition));
        if (consumer.position(partition) > id.offset()) {
          boolean isReplaced =
              records.records(partition).stream()
                  .findFirst()
                  .filter(record -> record.offset() == id.offset())
                  .map(record -> record.timestamp() != id.timestamp())
                  .orElseGet(() -> !session.isTopicCompacted());
          if (isReplaced) {
            replacedIds.put(partition, id);
          }
          // A paused partition would retain its fetched responses.
          uncheckedPartitions.remove(partition);
          consumer.assign(uncheckedPartitions);
          progressNanos = System.nanoTime();
        }
      }
      if (System.nanoTime() - progressNanos > timeoutNanos) {
        throw new TimeoutException(
            "the brokers do not return the last records written to " + ids.keySet());
      }
    }
    return replacedIds;
  }

  private Optional<RecordId> findSavedId(int partition) {
    return session
        .findState(formatKey(partition))
        .filter(text -> !text.isEmpty())
        .map(text -> text.split(" ", -1))
        .map(parts -> new RecordId(Long.parseLong(parts[0]), Long.parseLong(parts[1])));
  }

  private String formatKey(int partition) {
    return "written:" + session.getTopic().topicId() + ":" + partition;
  }
}
