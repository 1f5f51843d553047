package dev.gtflow.connectors.kafka;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.common.ConnectorCommand;
import dev.gtflow.connectors.common.ConnectorException;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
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
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final KafkaInstance instance = new KafkaInstance();
  private final Map<TopicPartition, PartitionForwarder> forwarders = new HashMap<>();

  @Parameters(index = "1", paramLabel = "SOURCE", description = "The name of a source of text.")
  private String sourceName;

  @CommandLine.Mixin private KafkaOptions kafka;

  @Option(
      names = "--skip-deleted",
      description =
          "Starts after the records that Kafka deleted before they were sent, instead of stopping.")
  private boolean skipsDeletedRecords;

  @Override
  protected void copyRecords(GtflowClient client) throws IOException {
    instance.runSession(kafka, connectorName, session -> readTopic(client, session));
  }

  private void readTopic(GtflowClient client, KafkaSession session) throws IOException {
    try (KafkaConsumer<String, byte[]> consumer =
        kafka.createConsumer(IsolationLevel.READ_COMMITTED)) {
      addNewPartitions(client, session, consumer);
      Map<TopicPartition, Long> endOffsets = consumer.endOffsets(forwarders.keySet());
      long saveNanos = System.nanoTime();
      while (!isBounded
          || endOffsets.entrySet().stream()
              .anyMatch(end -> consumer.position(end.getKey()) < end.getValue())) {
        ConsumerRecords<String, byte[]> records = consumer.poll(POLL_TIMEOUT);
        session.requireSameTopic();
        forwarders.forEach(
            (partition, forwarder) ->
                forwarder.sendRecords(records.records(partition), consumer.position(partition)));
        if (System.nanoTime() - saveNanos >= SAVE_INTERVAL_NANOS) {
          addNewPartitions(client, session, consumer);
          saveNanos = System.nanoTime();
        }
      }
      forwarders.values().forEach(PartitionForwarder::flushRecords);
      savePositions(session);
    } catch (OffsetOutOfRangeException e) {
      session.requireSameTopic();
      throw new ConnectorException(
          "Kafka no longer has the records at %s; if they expired or were deleted, --skip-deleted accepts their loss"
              .formatted(e.offsetOutOfRangePartitions()),
          e,
          ConnectorException.Kind.PERMANENT);
    } finally {
      forwarders.values().forEach(PartitionForwarder::abortProducer);
      forwarders.clear();
    }
  }

  // Positions are saved before a new partition sends anything, which fixes its first offset.
  private void addNewPartitions(
      GtflowClient client, KafkaSession session, KafkaConsumer<String, byte[]> consumer) {
    List<TopicPartition> added =
        consumer.partitionsFor(kafka.getTopic()).stream()
            .map(info -> new TopicPartition(info.topic(), info.partition()))
            .filter(partition -> !forwarders.containsKey(partition))
            .toList();
    if (!added.isEmpty()) {
      long bufferBytes = ProducerOptions.DEFAULT.bufferBytes() / (forwarders.size() + added.size());
      consumer
          .beginningOffsets(added)
          .forEach(
              (partition, firstOffset) ->
                  forwarders.put(
                      partition,
                      openForwarder(client, session, partition, firstOffset, bufferBytes)));
      consumer.assign(forwarders.keySet());
      forwarders.forEach(
          (partition, forwarder) -> consumer.seek(partition, forwarder.getNextOffset()));
    }
    savePositions(session);
  }

  private PartitionForwarder openForwarder(
      GtflowClient client,
      KafkaSession session,
      TopicPartition partition,
      long firstOffset,
      long bufferBytes) {
    String stateKey = formatStateKey(session, partition);
    ProducerOptions options = ProducerOptions.DEFAULT.withBufferBytes(bufferBytes);
    SourcePosition saved = session.findState(stateKey).map(SourcePosition::decode).orElse(null);
    if (saved == null) {
      return new PartitionForwarder(
          openProducer(client, options.withProducerId(stateKey)), 0, firstOffset);
    }
    Producer producer = openProducer(client, options.withResumeToken(saved.token()));
    if (saved.offset() >= firstOffset || !skipsDeletedRecords) {
      return new PartitionForwarder(producer, saved.token().recordCount(), saved.offset());
    }
    System.err.printf(
        "gtflow: skipping the deleted offsets %d to %d of %s%n",
        saved.offset(), firstOffset - 1, partition);
    if (producer.getPreviouslyStoredCount() == 0) {
      return new PartitionForwarder(producer, saved.token().recordCount(), firstOffset);
    }
    // The old producer id could continue only by repeating the deleted records.
    System.err.printf(
        "gtflow: the job already has %d records from offset %d on; any that Kafka still has are sent twice%n",
        producer.getPreviouslyStoredCount(), saved.offset());
    producer.abort();
    return new PartitionForwarder(
        openProducer(client, options.withProducerId(stateKey + "/" + firstOffset)), 0, firstOffset);
  }

  private Producer openProducer(GtflowClient client, ProducerOptions options) {
    Producer producer = client.openProducer(jobName, sourceName, options);
    if (!producer.acceptsLines()) {
      throw new ConnectorException("source \"" + sourceName + "\" does not take lines of text");
    }
    return producer;
  }

  /** A topic that is deleted and created again has a new id, so it is read from its start. */
  private String formatStateKey(KafkaSession session, TopicPartition partition) {
    return connectorName + "/" + session.getTopic().topicId() + "/" + partition.partition();
  }

  private void savePositions(KafkaSession session) {
    session.commitState(
        forwarders.entrySet().stream()
            .collect(
                Collectors.toMap(
                    entry -> formatStateKey(session, entry.getKey()),
                    entry -> entry.getValue().takeAcknowledgedPosition().encode())));
  }
}
