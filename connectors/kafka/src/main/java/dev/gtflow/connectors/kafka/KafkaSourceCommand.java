package dev.gtflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.common.ConnectorCommand;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.RequestException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies a Kafka topic to a source. */
@Command(
    name = "kafka-source",
    description =
        "Sends each committed record value of a Kafka topic to a source as one line, exactly once.")
final class KafkaSourceCommand extends ConnectorCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Each poll with records costs a Kafka transaction. */
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(25);

  private final KafkaInstance instance = new KafkaInstance();
  private final Map<TopicPartition, PartitionForwarder> forwarders = new HashMap<>();
  private final Map<TopicPartition, Long> endOffsets = new HashMap<>();
  private List<Integer> offlinePartitions = List.of();

  @Parameters(index = "1", paramLabel = "SOURCE", description = "The name of a source of text.")
  private String sourceName;

  @CommandLine.Mixin private KafkaOptions kafka;

  @Option(
      names = "--skip-deleted",
      description =
          "Continues after the records that Kafka deleted before they were sent, instead of stopping.")
  private boolean skipsDeletedRecords;

  @Option(
      names = "--accept-truncation",
      description =
          "Continues where Kafka truncated a log whose lost records the job has, instead of stopping.")
  private boolean acceptsTruncation;

  @Override
  protected void copyRecords(GtflowClient client) throws IOException {
    instance.runSession(kafka, connectorName, session -> readTopic(client, session));
  }

  private void readTopic(GtflowClient client, KafkaSession session) throws IOException {
    try (KafkaConsumer<String, byte[]> consumer =
        kafka.createConsumer(IsolationLevel.READ_COMMITTED)) {
      while (!assignOnlinePartitions(client, session, consumer) || !isAtEnd()) {
        long startNanos = System.nanoTime();
        ConsumerRecords<String, byte[]> records = pollRecords(session, consumer);
        session.requireSameTopic();
        records
            .nextOffsets()
            .forEach(
                (partition, endOffset) ->
                    getForwarder(partition).prepareRecords(records.records(partition), endOffset));
        saveState(session);
        forwarders.values().forEach(PartitionForwarder::sendPreparedRecords);
        LockSupport.parkNanos(startNanos + MIN_POLL_INTERVAL.toNanos() - System.nanoTime());
      }
      forwarders.values().forEach(PartitionForwarder::flushRecords);
      saveState(session);
      forwarders.values().forEach(forwarder -> forwarder.saveBookmark().join());
    } catch (RequestException e) {
      throw e.getCode().equals(ProducerErrors.INPUT_MISMATCH)
          ? new ConnectorException(
              "the job has records after the saved position that Kafka no longer has; a new --name sends all that Kafka has, and the job gets twice those already sent")
          : e;
    } finally {
      forwarders.values().forEach(PartitionForwarder::abortProducer);
      forwarders.clear();
      endOffsets.clear();
    }
  }

  private boolean isAtEnd() {
    return isBounded
        && endOffsets.entrySet().stream()
            .allMatch(end -> getForwarder(end.getKey()).getNextOffset().offset() >= end.getValue());
  }

  /** Starts the new partitions that have a leader, and returns whether all have been started. */
  private boolean assignOnlinePartitions(
      GtflowClient client, KafkaSession session, KafkaConsumer<String, byte[]> consumer) {
    List<PartitionInfo> partitions = consumer.partitionsFor(kafka.getTopic());
    reportOfflinePartitions(partitions);
    List<TopicPartition> added =
        partitions.stream()
            .filter(info -> !offlinePartitions.contains(info.partition()))
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .filter(partition -> !forwarders.containsKey(partition))
            .toList();
    if (!added.isEmpty()) {
      long bufferBytes = ProducerOptions.DEFAULT.bufferBytes() / partitions.size();
      endOffsets.putAll(consumer.endOffsets(added));
      consumer
          .beginningOffsets(added)
          .forEach(
              (partition, firstOffset) ->
                  forwarders.put(
                      partition,
                      new PartitionForwarder(
                          session,
                          formatStateKey(session, partition),
                          firstOffset,
                          new PositionBookmark(
                              client, jobName, sourceName, formatStateKey(session, partition)),
                          options -> openProducer(client, options.withBufferBytes(bufferBytes)))));
      consumer.assign(forwarders.keySet());
      added.forEach(
          partition -> consumer.seek(partition, getForwarder(partition).getNextOffset().offset()));
      for (TopicPartition partition : added) {
        validateOffset(session, consumer, partition);
      }
    }
    return forwarders.size() == partitions.size();
  }

  /** Detects a truncation, also of a partition that seems to be at its end. */
  private void validateOffset(
      KafkaSession session, KafkaConsumer<String, byte[]> consumer, TopicPartition partition) {
    try {
      consumer.seek(partition, getForwarder(partition).getNextOffset());
      consumer.position(partition);
    } catch (OffsetOutOfRangeException e) {
      replaceInvalidOffsets(session, consumer, e);
    }
    OffsetAndMetadata next = getForwarder(partition).getNextOffset();
    if (next.leaderEpoch().isEmpty() && next.offset() > requireNonNull(endOffsets.get(partition))) {
      throw createBeyondEndError(partition, next.offset());
    }
  }

  private void reportOfflinePartitions(List<PartitionInfo> partitions) {
    List<Integer> previous = offlinePartitions;
    offlinePartitions =
        partitions.stream()
            .filter(info -> info.leader() == null || info.leader().isEmpty())
            .map(PartitionInfo::partition)
            .sorted()
            .toList();
    if (!previous.containsAll(offlinePartitions)) {
      System.err.println("gtflow: waiting for a leader of Kafka partitions " + offlinePartitions);
    }
  }

  private ConsumerRecords<String, byte[]> pollRecords(
      KafkaSession session, KafkaConsumer<String, byte[]> consumer) {
    try {
      return forwarders.isEmpty() ? ConsumerRecords.empty() : consumer.poll(POLL_TIMEOUT);
    } catch (OffsetOutOfRangeException e) {
      replaceInvalidOffsets(session, consumer, e);
      return ConsumerRecords.empty();
    }
  }

  private void replaceInvalidOffsets(
      KafkaSession session,
      KafkaConsumer<String, byte[]> consumer,
      OffsetOutOfRangeException failure) {
    session.requireSameTopic();
    failure
        .offsetOutOfRangePartitions()
        .forEach(
            (partition, offset) -> {
              OffsetAndMetadata divergence =
                  failure instanceof LogTruncationException truncation
                      ? truncation.divergentOffsets().get(partition)
                      : null;
              OffsetAndMetadata replacement =
                  divergence == null
                      ? skipDeletedRecords(consumer, partition, offset)
                      : acceptTruncation(partition, offset, divergence);
              getForwarder(partition).moveToOffset(replacement);
              consumer.seek(partition, replacement);
            });
  }

  private OffsetAndMetadata skipDeletedRecords(
      KafkaConsumer<String, byte[]> consumer, TopicPartition partition, long offset) {
    long firstOffset = requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    if (offset >= firstOffset) {
      throw createBeyondEndError(partition, offset);
    }
    String range = "offsets %d to %d of %s".formatted(offset, firstOffset - 1, partition);
    if (!skipsDeletedRecords) {
      throw new ConnectorException(
          "Kafka no longer has the records at " + range + "; --skip-deleted accepts their loss");
    }
    System.err.println("gtflow: skipping the deleted " + range);
    return new OffsetAndMetadata(firstOffset);
  }

  private OffsetAndMetadata acceptTruncation(
      TopicPartition partition, long offset, OffsetAndMetadata divergence) {
    String cause =
        "Kafka has truncated %s at offset %d, but the job has its records before offset %d"
            .formatted(partition, divergence.offset(), offset);
    if (!acceptsTruncation) {
      throw new ConnectorException(
          cause + "; --accept-truncation sends the records that have replaced them");
    }
    System.err.println("gtflow: " + cause);
    return divergence;
  }

  private static ConnectorException createBeyondEndError(TopicPartition partition, long offset) {
    return new ConnectorException(
        "the saved offset %d is beyond the end of %s, so Kafka has lost records; a new --name sends all that it has"
            .formatted(offset, partition));
  }

  private Producer openProducer(GtflowClient client, ProducerOptions options) {
    Producer producer = client.openProducer(jobName, sourceName, options);
    if (!producer.acceptsLines()) {
      throw new ConnectorException("source \"" + sourceName + "\" does not take lines of text");
    }
    return producer;
  }

  private PartitionForwarder getForwarder(TopicPartition partition) {
    return requireNonNull(forwarders.get(partition));
  }

  /** A topic that is deleted and created again has a new id, so it is read from its start. */
  private String formatStateKey(KafkaSession session, TopicPartition partition) {
    return connectorName + "/" + session.getTopic().topicId() + "/" + partition.partition();
  }

  private void saveState(KafkaSession session) {
    Map<String, String> state = new HashMap<>();
    forwarders.values().forEach(forwarder -> forwarder.collectState(state));
    session.commitState(state);
  }
}
