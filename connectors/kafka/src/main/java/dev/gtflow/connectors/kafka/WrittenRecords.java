package dev.gtflow.connectors.kafka;

import static java.util.Objects.requireNonNull;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;

import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.admin.ListOffsetsResult.ListOffsetsResultInfo;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * Saves a sink connector's last record in each partition with its cursor, to detect that Kafka has
 * truncated committed records.
 */
final class WrittenRecords {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(100);
  private static final int MAX_FETCH_BYTES = 256 << 10;

  private final KafkaOptions kafka;
  private final KafkaSession session;
  private boolean isTopicReadable = true;

  /**
   * Identifies a record.
   *
   * @param leaderEpoch the epoch of a leader that had the record. Unlike {@code timestamp}, it can
   *     be verified after compaction has removed the record
   */
  private record RecordId(long offset, long timestamp, int leaderEpoch) {
    static RecordId decode(String text) {
      String[] parts = text.split(" ", -1);
      return new RecordId(
          Long.parseLong(parts[0]),
          Long.parseLong(parts[1]),
          parts.length > 2 ? Integer.parseInt(parts[2]) : SourcePosition.NO_EPOCH);
    }

    String encode() {
      return offset + " " + timestamp + " " + leaderEpoch;
    }
  }

  WrittenRecords(KafkaOptions kafka, KafkaSession session) {
    this.kafka = kafka;
    this.session = session;
  }

  /**
   * Returns the state entries for an open transaction's records. Throws if Kafka has truncated
   * them, or a saved record whose entry they replace; the next session reports the latter.
   */
  Map<String, String> createEntries(List<RecordMetadata> records) {
    Map<TopicPartition, RecordMetadata> lastRecords = new HashMap<>();
    Set<TopicPartition> rewoundPartitions = new HashSet<>();
    for (RecordMetadata record : records) {
      TopicPartition partition = new TopicPartition(record.topic(), record.partition());
      if (record.hasOffset()
          && lastRecords.put(partition, record) == null
          // The offset after the saved record belongs to its commit marker, or to an earlier write.
          && findSavedId(partition).filter(id -> id.offset() + 1 >= record.offset()).isPresent()) {
        rewoundPartitions.add(partition);
      }
    }
    Map<String, String> entries = new HashMap<>();
    if (lastRecords.isEmpty()) {
      return entries;
    }
    // A producer learns no leader epoch.
    Map<TopicPartition, ListOffsetsResultInfo> logEnds = session.fetchLogEnds(lastRecords.keySet());
    Map<TopicPartition, RecordId> uncheckedIds = new HashMap<>();
    lastRecords.forEach(
        (partition, record) -> {
          ListOffsetsResultInfo logEnd = requireNonNull(logEnds.get(partition));
          if (logEnd.offset() <= record.offset()) {
            throw createTruncationError(Set.of(partition));
          }
          int leaderEpoch = logEnd.leaderEpoch().orElse(SourcePosition.NO_EPOCH);
          RecordId id = new RecordId(record.offset(), record.timestamp(), leaderEpoch);
          entries.put(formatKey(partition), id.encode());
          if (rewoundPartitions.contains(partition)
              || findSavedId(partition)
                  .filter(saved -> saved.leaderEpoch() == leaderEpoch)
                  .isEmpty()) {
            uncheckedIds.put(partition, id);
          }
        });
    if (!uncheckedIds.isEmpty()) {
      requireNoTruncation(uncheckedIds);
    }
    return entries;
  }

  /** Returns whether the completed transaction that wrote {@code record} has committed. */
  boolean isCommitted(RecordMetadata record) throws IOException {
    AtomicBoolean isFound = new AtomicBoolean();
    try (PartitionScanner scanner =
        kafka.createScanner(
            new TopicPartition(record.topic(), record.partition()), READ_COMMITTED)) {
      scanner.scanRecords(
          record.offset(),
          record.offset() + 1,
          records -> {
            isFound.set(
                !records.isEmpty()
                    && records.get(0).offset() == record.offset()
                    && records.get(0).timestamp() == record.timestamp());
            return records.isEmpty();
          });
    }
    return isFound.get();
  }

  /**
   * Throws if Kafka has truncated a saved record, unless {@code confirmation} names that loss. A
   * partition without a leader is left to the first transaction that writes to it.
   */
  void requireNoLoss(String target, @Nullable String confirmation) throws IOException {
    Map<TopicPartition, RecordId> savedIds = findSavedIds(session.fetchPartitionsWithLeader());
    if (savedIds.isEmpty()) {
      return;
    }
    Map<TopicPartition, RecordId> lostIds;
    try (KafkaConsumer<String, byte[]> consumer =
        kafka.createConsumer(READ_UNCOMMITTED, MAX_FETCH_BYTES)) {
      lostIds = findLostRecords(consumer, savedIds);
    }
    session.requireSameTopic();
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
    lostIds.keySet().forEach(partition -> entries.put(formatKey(partition), ""));
    session.commitState(entries);
  }

  /** Checks the uncommitted {@code newIds}, and the saved records of their partitions. */
  private void requireNoTruncation(Map<TopicPartition, RecordId> newIds) {
    Map<TopicPartition, RecordId> savedIds = findSavedIds(newIds.keySet());
    try (KafkaConsumer<String, byte[]> consumer =
        kafka.createConsumer(READ_UNCOMMITTED, MAX_FETCH_BYTES)) {
      // A former leader would confirm the saved records, but lacks the new ones.
      Map<TopicPartition, RecordId> lostIds =
          findReplacedRecords(consumer, newIds, /* mayBeCompacted= */ false);
      if (lostIds.isEmpty() && !savedIds.isEmpty()) {
        lostIds = findLostRecords(consumer, savedIds);
      }
      if (!lostIds.isEmpty()) {
        throw createTruncationError(lostIds.keySet());
      }
    } catch (IOException e) {
      throw new ConnectorException("cannot read a configuration file: " + e);
    }
  }

  private static ConnectorException createTruncationError(Set<TopicPartition> partitions) {
    return new ConnectorException(
        "the leaders of " + partitions + " lack records that Kafka has acknowledged",
        null,
        ConnectorException.Kind.TRANSIENT);
  }

  private Map<TopicPartition, RecordId> findLostRecords(
      KafkaConsumer<String, byte[]> consumer, Map<TopicPartition, RecordId> ids)
      throws IOException {
    Map<TopicPartition, RecordId> lostIds = new HashMap<>();
    List<TopicPartition> partitions = List.copyOf(ids.keySet());
    consumer.assign(partitions);
    // Only a suspected loss needs the replicas, to rule out a former leader's end offset.
    if (!selectIdsFrom(ids, consumer.endOffsets(partitions)).isEmpty()) {
      lostIds.putAll(selectIdsFrom(ids, kafka.fetchLatestEndOffsets(partitions, READ_UNCOMMITTED)));
    }
    lostIds.putAll(findRecordsBeyondTheirEpoch(consumer, ids));
    Map<TopicPartition, RecordId> uncheckedIds = new HashMap<>(ids);
    uncheckedIds.keySet().removeAll(lostIds.keySet());
    lostIds.putAll(findReplacedRecords(consumer, uncheckedIds, /* mayBeCompacted= */ true));
    return lostIds;
  }

  /** {@code consumer} validates a position's epoch only if it already knows the leader. */
  private static Map<TopicPartition, RecordId> findRecordsBeyondTheirEpoch(
      KafkaConsumer<String, byte[]> consumer, Map<TopicPartition, RecordId> ids) {
    Map<TopicPartition, RecordId> truncatedIds = new HashMap<>();
    ids.forEach(
        (partition, id) ->
            consumer.seek(
                partition, SourcePosition.createOffset(id.offset() + 1, id.leaderEpoch())));
    while (true) {
      try {
        ids.keySet().forEach(consumer::position);
        return truncatedIds;
      } catch (LogTruncationException e) {
        for (TopicPartition partition : e.partitions()) {
          truncatedIds.put(partition, requireNonNull(ids.get(partition)));
          // A position without an epoch is not validated.
          consumer.seek(partition, 0);
        }
      }
    }
  }

  private static Map<TopicPartition, RecordId> selectIdsFrom(
      Map<TopicPartition, RecordId> ids, Map<TopicPartition, Long> minOffsets) {
    Map<TopicPartition, RecordId> selectedIds = new HashMap<>(ids);
    selectedIds
        .entrySet()
        .removeIf(id -> id.getValue().offset() < requireNonNull(minOffsets.get(id.getKey())));
    return selectedIds;
  }

  /** Reads the records of {@code ids} that retention has not deleted. */
  private Map<TopicPartition, RecordId> findReplacedRecords(
      KafkaConsumer<String, byte[]> consumer,
      Map<TopicPartition, RecordId> ids,
      boolean mayBeCompacted)
      throws IOException {
    if (isTopicReadable) {
      try {
        return compareRecords(
            consumer, selectIdsFrom(ids, consumer.beginningOffsets(ids.keySet())), mayBeCompacted);
      } catch (TopicAuthorizationException e) {
        // Earlier releases needed no such permission.
        isTopicReadable = false;
        System.err.println(
            "gtflow: without permission to read the topic, a loss of its records may go unnoticed");
      }
    }
    return Map.of();
  }

  private Map<TopicPartition, RecordId> compareRecords(
      KafkaConsumer<String, byte[]> consumer,
      Map<TopicPartition, RecordId> ids,
      boolean mayBeCompacted)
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
                  .orElse(!mayBeCompacted);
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

  private Map<TopicPartition, RecordId> findSavedIds(Collection<TopicPartition> partitions) {
    Map<TopicPartition, RecordId> ids = new HashMap<>();
    partitions.forEach(partition -> findSavedId(partition).ifPresent(id -> ids.put(partition, id)));
    return ids;
  }

  private Optional<RecordId> findSavedId(TopicPartition partition) {
    return session
        .findState(formatKey(partition))
        .filter(text -> !text.isEmpty())
        .map(RecordId::decode);
  }

  private String formatKey(TopicPartition partition) {
    return "written:" + session.getTopic().topicId() + ":" + partition.partition();
  }
}
