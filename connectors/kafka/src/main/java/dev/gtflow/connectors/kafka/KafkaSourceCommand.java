package dev.gtflow.connectors.kafka;

import static java.util.Objects.requireNonNull;

import dev.gtflow.client.GtflowClient;
import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.connectors.common.ConnectorCommand;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.RecordCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.PartitionInfo;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Copies a Kafka topic to a source. */
@Command(
    name = "kafka-source",
    description = "Sends each committed record of a Kafka topic to a source, exactly once.")
final class KafkaSourceCommand extends ConnectorCommand {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(200);

  /** Each poll asks Kafka for the topic's id. */
  private static final Duration MIN_POLL_INTERVAL = Duration.ofMillis(25);

  /**
   * Stops polling before the small records of a stalled job fill a producer's buffer, which would
   * block.
   */
  private static final long MAX_PENDING_RECORD_COUNT = Runtime.getRuntime().maxMemory() / 512;

  private final KafkaInstance instance = new KafkaInstance();
  private final Map<TopicPartition, PartitionForwarder> forwarders = new HashMap<>();
  private final Map<TopicPartition, Long> endOffsets = new HashMap<>();

  /** Where paused partitions continue once the job has acknowledged their truncated records. */
  private final Map<TopicPartition, OffsetAndMetadata> deferredOffsets = new HashMap<>();

  private List<Integer> offlinePartitions = List.of();
  private Optional<EventTimeProducerCheck> producerCheck = Optional.empty();
  private Optional<BinaryInput> binaryInput = Optional.empty();
  private boolean hasClaimedProducers;

  @Parameters(
      index = "1",
      paramLabel = "SOURCE",
      description = "The name of a source of text or of binary records.")
  private String sourceName;

  @CommandLine.Mixin private KafkaOptions kafka;

  @Option(
      names = "--skip-deleted",
      description =
          "Continues after the records that Kafka deleted before they were sent, instead of stopping.")
  private boolean skipsDeletedRecords;

  @Option(
      names = "--skip-unverified",
      description =
          "For records that revision 9acb93c8 or earlier sent: omits those that the job may already have, if Kafka has lost some that a comparison needs.")
  private boolean skipsUnverifiedRecords;

  @Option(
      names = "--accept-truncation",
      description =
          "Continues where Kafka truncated a log whose lost records the job has, instead of stopping.")
  private boolean acceptsTruncation;

  @Option(
      names = "--skip-oversized",
      description = "Reports and omits each value above 1 MiB, instead of stopping.")
  private boolean skipsOversizedRecords;

  @Option(
      names = "--allow-split-producers",
      description =
          "Sends an event-time producer's records from several partitions, although some may then be late.")
  private boolean allowsSplitProducers;

  @Option(
      names = "--continue-from",
      paramLabel = "NAME",
      description =
          "For a new --name: the connector whose records the job has, which are not sent again. Default: the one that fed a restored job before its backup.")
  private @Nullable String previousName;

  @Override
  protected void copyRecords(GtflowClient client) throws IOException {
    SourceHistory history = new SourceHistory(client, jobName, sourceName, connectorName);
    instance.runSession(
        kafka,
        connectorName,
        (topic, state) -> {
          if (state.containsKey(KafkaSinkCommand.CURSOR_KEY)
              && !SourceHistory.hasPositions(state)) {
            throw new ConnectorException(
                "\"" + connectorName + "\" is a kafka-sink; choose a new --name");
          }
          history.requireRelatedJob(topic, state);
        },
        session -> readTopic(client, session, history));
  }

  private void readTopic(GtflowClient client, KafkaSession session, SourceHistory history)
      throws IOException {
    history.requireRelatedJob(session.getTopic(), session.getState());
    history
        .findIncompleteTopics(session)
        .forEach(
            topicId ->
                acceptLoss(
                    "the job lacks records of this connector's earlier topic with id "
                        + topicId
                        + "; if that topic exists, copy it first with --topic and --until-end"));
    if (history.isTopicRecreatedSinceBackup(session)) {
      acceptLoss(
          "the topic was created again since the job's backup, so its earlier records after the cut are gone");
    }
    TopicState topic = history.loadTopicState(session, Optional.ofNullable(previousName));
    try (KafkaConsumer<String, byte[]> consumer =
            kafka.createConsumer(IsolationLevel.READ_COMMITTED);
        StallReporter stalls = new StallReporter(kafka.createAdmin())) {
      session.monitorConsumer(consumer);
      if (hasClaimedProducers) {
        history.requireProducerOwnership(session, topic);
      }
      CompletableFuture<?> topicBookmark = history.saveTopicState(session, topic);
      hasClaimedProducers = true;
      while (!assignOnlinePartitions(client, session, consumer, topic) || !isAtEnd()) {
        long startNanos = System.nanoTime();
        boolean isFull =
            forwarders.values().stream().mapToLong(PartitionForwarder::countPendingRecords).sum()
                >= MAX_PENDING_RECORD_COUNT;
        if (isFull) {
          forwarders.values().forEach(PartitionForwarder::reportWaitingInput);
        } else {
          prepareRecords(session, consumer);
        }
        resumePartitions(consumer);
        stalls.checkProgress(forwarders, isFull);
        saveState(session);
        forwarders.values().forEach(PartitionForwarder::sendPreparedRecords);

        LockSupport.parkNanos(startNanos + MIN_POLL_INTERVAL.toNanos() - System.nanoTime());
      }
      forwarders.values().forEach(PartitionForwarder::flushRecords);
      saveState(session);
      forwarders.values().forEach(forwarder -> forwarder.saveBookmark().join());
      topicBookmark.join();
    } catch (RequestException e) {
      if (e.getCode().equals(ProducerErrors.FENCED)) {
        // The other instance may be the older one. The next session finds out.
        throw new ConnectorException(
            requireNonNull(e.getMessage()), e, ConnectorException.Kind.TRANSIENT);
      }
      throw e;
    } finally {
      forwarders.values().forEach(PartitionForwarder::abortProducer);
      forwarders.clear();
      endOffsets.clear();
      deferredOffsets.clear();
    }
  }

  /** Finds the offsets of records that the job stored at format level 3 or lower. */
  private void replayCountedRecords(
      KafkaSession session, TopicPartition partition, long firstOffset) throws IOException {
    try (PartitionScanner scanner = kafka.createScanner(partition, IsolationLevel.READ_COMMITTED)) {
      session.monitorConsumer(scanner.consumer());
      // The job has no record after the start of an open transaction, at which a scan would block.
      long stableOffset = fetchLatestEndOffset(partition, IsolationLevel.READ_COMMITTED);
      boolean isReplayed =
          getForwarder(partition)
              .tryReplayRecords(scanner, firstOffset, stableOffset, skipsUnverifiedRecords);
      session.requireSameTopic();
      if (!isReplayed) {
        throw new ConnectorException(
            "the job has records after the saved position that Kafka no longer has; adding --skip-unverified omits those that the job may have, and may so lose some;"
                + " a new --name sends all that Kafka has, and the job gets twice those already sent");
      }
    }
  }

  private void resumePartitions(KafkaConsumer<String, byte[]> consumer) {
    Map.copyOf(deferredOffsets)
        .forEach(
            (partition, offset) -> {
              PartitionForwarder forwarder = getForwarder(partition);
              if (forwarder.tryMoveToOffset(offset)) {
                deferredOffsets.remove(partition);
                consumer.resume(List.of(partition));
              } else {
                forwarder.reportWaitingInput();
              }
            });
  }

  private void prepareRecords(KafkaSession session, KafkaConsumer<String, byte[]> consumer) {
    ConsumerRecords<String, byte[]> records = pollRecords(session, consumer);
    int partitionCount = session.requireSameTopic().partitions().size();
    binaryInput.ifPresent(input -> input.checkPartitionCount(partitionCount));
    producerCheck.ifPresent(check -> check.checkRecords(records));
    records
        .nextOffsets()
        .forEach(
            (partition, endOffset) -> {
              var polled = records.records(partition);
              var encoded = binaryInput.map(input -> input.encodeRecords(polled)).orElse(polled);
              getForwarder(partition).prepareRecords(omitOversizedRecords(encoded), endOffset);
              checkMissingRecords(partition);
            });
  }

  private List<ConsumerRecord<String, byte[]>> omitOversizedRecords(
      List<ConsumerRecord<String, byte[]>> records) {
    if (!skipsOversizedRecords) {
      return records;
    }
    List<ConsumerRecord<String, byte[]>> retained = new ArrayList<>();
    for (ConsumerRecord<String, byte[]> record : records) {
      if (record.serializedValueSize() <= RecordCursor.MAX_RECORD_BYTES) {
        retained.add(record);
      } else {
        System.err.printf(
            "gtflow: skipping the %s bytes at offset %s of Kafka partition %s%n",
            record.serializedValueSize(), record.offset(), record.partition());
      }
    }
    return retained;
  }

  private void checkMissingRecords(TopicPartition partition) {
    long missingCount = getForwarder(partition).detectMissingRecords(getEndOffset(partition));
    if (missingCount > 0) {
      acceptLoss(
          "Kafka has compacted or deleted at least %d records of %s that the job had before its restore"
              .formatted(missingCount, partition));
    }
  }

  private void acceptLoss(String cause) {
    if (!skipsDeletedRecords) {
      throw new ConnectorException(cause + "; --skip-deleted accepts their loss");
    }
    System.err.println("gtflow: " + cause);
  }

  private boolean isAtEnd() {
    return isBounded
        && deferredOffsets.isEmpty()
        && endOffsets.entrySet().stream()
            .allMatch(end -> getForwarder(end.getKey()).getNextOffset().offset() >= end.getValue());
  }

  /** Starts the new partitions that have a leader, and returns whether all have been started. */
  private boolean assignOnlinePartitions(
      GtflowClient client,
      KafkaSession session,
      KafkaConsumer<String, byte[]> consumer,
      TopicState topic)
      throws IOException {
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
      Map<TopicPartition, Long> firstOffsets = consumer.beginningOffsets(added);
      firstOffsets.forEach(
          (partition, firstOffset) ->
              forwarders.put(
                  partition,
                  new PartitionForwarder(
                      session,
                      formatPartitionKey(connectorName, session, partition),
                      partition.partition() < topic.initialPartitionCount() ? firstOffset : 0,
                      new PositionBookmark(
                          client,
                          jobName,
                          sourceName,
                          formatPartitionKey(topic.producerName(), session, partition)),
                      options -> openProducer(client, options.withBufferBytes(bufferBytes)))));
      // Committed records may follow the start of another producer's open transaction.
      endOffsets.putAll(
          isBounded
              ? kafka.fetchLatestEndOffsets(added, IsolationLevel.READ_UNCOMMITTED)
              : kafka.fetchEndOffsets(added, IsolationLevel.READ_UNCOMMITTED));
      consumer.assign(forwarders.keySet());
      added.forEach(
          partition -> consumer.seek(partition, getForwarder(partition).getNextOffset().offset()));
      for (TopicPartition partition : added) {
        if (getForwarder(partition).needsReplay()) {
          replayCountedRecords(session, partition, requireNonNull(firstOffsets.get(partition)));
        }
        validateStoredRecords(consumer, partition);
        validateOffset(session, consumer, partition);
        checkMissingRecords(partition);
        if (partitions.size() > 1 && producerCheck.isPresent()) {
          checkFirstRecords(session, partition, producerCheck.get());
        }
      }
    }
    return forwarders.size() == partitions.size();
  }

  /** A poll may return only one partition's backlog, whose marks could not be taken back. */
  private void checkFirstRecords(
      KafkaSession session, TopicPartition partition, EventTimeProducerCheck check)
      throws IOException {
    try (PartitionScanner scanner = kafka.createScanner(partition, IsolationLevel.READ_COMMITTED)) {
      session.monitorConsumer(scanner.consumer());
      scanner.scanRecords(
          getForwarder(partition).getNextOffset().offset(),
          requireNonNull(scanner.consumer().endOffsets(List.of(partition)).get(partition)),
          records -> {
            check.checkRecords(records);
            return records.isEmpty();
          });
    }
  }

  /** Detects a truncation of the records that the job has beyond the next offset. */
  private void validateStoredRecords(
      KafkaConsumer<String, byte[]> consumer, TopicPartition partition) {
    PartitionForwarder forwarder = getForwarder(partition);
    OffsetAndMetadata storedEnd = forwarder.findStoredEndOffset().orElse(null);
    if (storedEnd == null) {
      return;
    }
    try {
      consumer.seek(partition, storedEnd);
      consumer.position(partition);
    } catch (LogTruncationException e) {
      if (!e.partitions().contains(partition)) {
        throw e;
      }
      OffsetAndMetadata divergence = e.divergentOffsets().get(partition);
      if (divergence == null) {
        throw createBeyondEndError(partition, storedEnd.offset());
      }
      forwarder.truncateStoredRecords(
          acceptTruncation(partition, storedEnd.offset(), divergence).offset());
    }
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
    if (next.leaderEpoch().isEmpty() && next.offset() > 0) {
      if (next.offset() > getEndOffset(partition)) {
        requireCurrentLeader(partition, next.offset());
        throw createBeyondEndError(partition, next.offset());
      }
      // The preceding record supplies the missing leader epoch, and is not sent.
      consumer.seek(partition, next.offset() - 1);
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
              PartitionForwarder forwarder = getForwarder(partition);
              long nextOffset =
                  deferredOffsets.getOrDefault(partition, forwarder.getNextOffset()).offset();
              if (offset < nextOffset) {
                // The job may already have the records that Kafka lacks.
                validateStoredRecords(consumer, partition);
                consumer.seek(partition, forwarder.getNextOffset());
                return;
              }
              OffsetAndMetadata divergence =
                  failure instanceof LogTruncationException truncation
                      ? truncation.divergentOffsets().get(partition)
                      : null;
              OffsetAndMetadata replacement =
                  divergence == null
                      ? skipDeletedRecords(consumer, partition, offset)
                      : acceptTruncation(partition, offset, divergence);
              consumer.seek(partition, replacement);
              consumer.pause(List.of(partition));
              deferredOffsets.put(partition, replacement);
            });
    resumePartitions(consumer);
  }

  private OffsetAndMetadata skipDeletedRecords(
      KafkaConsumer<String, byte[]> consumer, TopicPartition partition, long offset) {
    long firstOffset = requireNonNull(consumer.beginningOffsets(List.of(partition)).get(partition));
    if (offset >= firstOffset) {
      requireCurrentLeader(partition, offset);
      throw createBeyondEndError(partition, offset);
    }
    if (getForwarder(partition).hasStoredRecordsBefore(firstOffset)) {
      return new OffsetAndMetadata(firstOffset);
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

  /** Throws a transient error if only a former leader lacks {@code offset}. */
  private void requireCurrentLeader(TopicPartition partition, long offset) {
    try {
      if (offset <= fetchLatestEndOffset(partition, IsolationLevel.READ_UNCOMMITTED)) {
        throw new ConnectorException(
            "a former leader of %s lacks offset %d".formatted(partition, offset),
            null,
            ConnectorException.Kind.TRANSIENT);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private long fetchLatestEndOffset(TopicPartition partition, IsolationLevel isolation)
      throws IOException {
    return requireNonNull(
        kafka.fetchLatestEndOffsets(List.of(partition), isolation).get(partition));
  }

  private static ConnectorException createBeyondEndError(TopicPartition partition, long offset) {
    return new ConnectorException(
        "the saved offset %d is beyond the end of %s, so Kafka has lost records; a new --name sends all that it has"
            .formatted(offset, partition));
  }

  private Producer openProducer(GtflowClient client, ProducerOptions options) {
    Producer producer =
        StallReporter.reportIfSlow(
            "source \"%s\" of job \"%s\", which may be stopped; see gtflow status"
                .formatted(sourceName, jobName),
            () -> client.openProducer(jobName, sourceName, options));
    binaryInput = producer.findBinaryRule().map(BinaryInput::new);
    if (binaryInput.isPresent()) {
      return producer;
    }
    if (!producer.acceptsLines()) {
      throw new ConnectorException(
          "source \"" + sourceName + "\" does not take lines of text or binary records");
    }
    if (producerCheck.isEmpty() && !allowsSplitProducers) {
      producerCheck = producer.findEventTimeProducerRule().map(EventTimeProducerCheck::new);
    }
    return producer;
  }

  private PartitionForwarder getForwarder(TopicPartition partition) {
    return requireNonNull(forwarders.get(partition));
  }

  private long getEndOffset(TopicPartition partition) {
    return requireNonNull(endOffsets.get(partition));
  }

  private static String formatPartitionKey(
      String name, KafkaSession session, TopicPartition partition) {
    return SourceHistory.formatTopicKey(name, session.getTopic()) + "/" + partition.partition();
  }

  private void saveState(KafkaSession session) {
    Map<String, String> state = new HashMap<>();
    forwarders.values().forEach(forwarder -> forwarder.collectState(state));
    session.commitState(state);
    session.commitHeartbeatIfDue();
  }
}
