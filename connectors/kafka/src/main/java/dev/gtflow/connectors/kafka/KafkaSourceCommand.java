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
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import picocli.CommandLine;
import picocli.CommandLine.Command;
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
      throw new ConnectorException(
          "Kafka no longer has the records at %s; to accept their loss, use another --name"
              .formatted(e.offsetOutOfRangePartitions()),
          e,
          false);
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
              (partition, firstOffset) -> {
                // A topic that is deleted and created again has a new identifier, and starts
                // afresh.
                String producerId =
                    connectorName
                        + "/"
                        + session.getTopic().topicId()
                        + "/"
                        + partition.partition();
                ProducerOptions options =
                    ProducerOptions.DEFAULT.withProducerId(producerId).withBufferBytes(bufferBytes);
                forwarders.put(
                    partition,
                    openForwarder(client, options, session.findState(producerId), firstOffset));
              });
      consumer.assign(forwarders.keySet());
      forwarders.forEach(
          (partition, forwarder) -> consumer.seek(partition, forwarder.getNextOffset()));
    }
    savePositions(session);
  }

  private PartitionForwarder openForwarder(
      GtflowClient client, ProducerOptions options, Optional<String> savedState, long firstOffset) {
    Optional<SourcePosition> saved = savedState.map(SourcePosition::decode);
    Producer producer =
        client.openProducer(
            jobName,
            sourceName,
            saved.map(SourcePosition::token).map(options::withResumeToken).orElse(options));
    if (!producer.acceptsLines()) {
      throw new ConnectorException("source \"" + sourceName + "\" does not take lines of text");
    }
    return new PartitionForwarder(
        producer,
        saved.map(position -> position.token().recordCount()).orElse(0L),
        saved.map(SourcePosition::offset).orElse(firstOffset));
  }

  private void savePositions(KafkaSession session) {
    session.commitState(
        forwarders.values().stream()
            .map(PartitionForwarder::takeAcknowledgedPosition)
            .collect(
                Collectors.toMap(
                    position -> position.token().producerId(), SourcePosition::encode)));
  }
}
