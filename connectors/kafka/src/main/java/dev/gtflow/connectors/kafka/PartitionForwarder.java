package dev.gtflow.connectors.kafka;

import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.StoredRecords;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.RequestException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Sends one Kafka partition through a producer of its own. For each poll, the caller prepares the
 * records, commits the {@linkplain #collectState state} that names them, and then sends them.
 */
final class PartitionForwarder {
  private final String stateKey;
  private final Function<ProducerOptions, Producer> producerFactory;
  private final IntentLog intents;
  private final PositionBookmark bookmark;

  /** Records after the saved position that an earlier instance has stored. */
  private final Set<Entry> storedEntries;

  /** The records from index {@code acknowledgedCount} of the producer's sequence on. */
  private final Deque<Entry> unacknowledgedEntries = new ArrayDeque<>();

  private final List<ConsumerRecord<String, byte[]>> preparedRecords = new ArrayList<>();

  /**
   * The length of the sequence up to which records that no intent names must be repeated, or 0.
   * Intents saved before the producer has verified those would pass other records for them.
   */
  private long replayEndCount;

  private Producer producer;
  private long acknowledgedCount;
  private OffsetAndMetadata acknowledgedOffset;
  private OffsetAndMetadata nextOffset;

  PartitionForwarder(
      KafkaSession session,
      String stateKey,
      long firstOffset,
      PositionBookmark bookmark,
      Function<ProducerOptions, Producer> producerFactory) {
    this.stateKey = stateKey;
    this.bookmark = bookmark;
    this.producerFactory = producerFactory;
    intents = new IntentLog(session, stateKey);
    SourcePosition saved = session.findState(stateKey).map(SourcePosition::decode).orElse(null);
    if (saved == null) {
      producer = producerFactory.apply(ProducerOptions.DEFAULT.withProducerId(stateKey));
      acknowledgedOffset = new OffsetAndMetadata(firstOffset);
    } else {
      try {
        producer = producerFactory.apply(ProducerOptions.DEFAULT.withResumeToken(saved.token()));
      } catch (RequestException e) {
        saved = rewindToBookmark(e);
        producer = producerFactory.apply(ProducerOptions.DEFAULT.withResumeToken(saved.token()));
      }
      acknowledgedOffset = resolveIntents(saved.offset());
    }
    nextOffset = acknowledgedOffset;
    acknowledgedCount = producer.getAcknowledgedCount();
    long unnamedCount = producer.getPreviouslyStoredCount();
    replayEndCount = unnamedCount == 0 ? 0 : acknowledgedCount + unnamedCount;
    storedEntries = new HashSet<>(intents.listEntries(true, 0));
  }

  OffsetAndMetadata getNextOffset() {
    return nextOffset;
  }

  /** Continues at an offset that need not follow the records read so far. */
  void moveToOffset(OffsetAndMetadata offset) {
    if (!unacknowledgedEntries.isEmpty()) {
      producer.flush();
      removeAcknowledgedEntries();
    }
    // After a truncation, their offsets belong to other records.
    intents.removeUnresolvedIntents();
    acknowledgedOffset = offset;
    nextOffset = offset;
  }

  /** Takes the records of one poll, after which the consumer is at {@code endOffset}. */
  void prepareRecords(List<ConsumerRecord<String, byte[]>> records, OffsetAndMetadata endOffset) {
    List<Entry> entries = new ArrayList<>();
    for (ConsumerRecord<String, byte[]> record : records) {
      if (record.value() != null) {
        int leaderEpoch = record.leaderEpoch().orElse(SourcePosition.NO_EPOCH);
        Entry entry =
            new Entry(record.offset(), leaderEpoch, producer.computeRoutingHash(record.value()));
        if (storedEntries.isEmpty() || !storedEntries.remove(entry)) {
          entries.add(entry);
          preparedRecords.add(record);
        }
      }
    }
    if (replayEndCount == 0) {
      intents.addEntries(false, entries);
    }
    unacknowledgedEntries.addAll(entries);
    nextOffset = endOffset;
  }

  /** Adds the acknowledged position, and the intents after it, to {@code state}. */
  void collectState(Map<String, String> state) {
    ResumeToken token = removeAcknowledgedEntries();
    if (replayEndCount > 0 && acknowledgedCount >= replayEndCount) {
      replayEndCount = 0;
      intents.addEntries(false, List.copyOf(unacknowledgedEntries));
    }
    String position = new SourcePosition(acknowledgedOffset, token).encode();
    state.put(stateKey, position);
    intents.removeIntentsBefore(acknowledgedOffset.offset());
    intents.collectState(state);
    // Otherwise the token counts records after the offset.
    if (intents.listEntries(true, acknowledgedOffset.offset()).isEmpty()) {
      bookmark.setPosition(position);
    }
  }

  void sendPreparedRecords() {
    for (ConsumerRecord<String, byte[]> record : preparedRecords) {
      try {
        producer.send(record.value(), 0, record.value().length);
      } catch (RequestException | IllegalArgumentException e) {
        // The remedy deletes the earlier records too, so the job must have them.
        producer.flush();
        throw new ConnectorException(
            "cannot send offset %d of Kafka partition %d: %s"
                .formatted(record.offset(), record.partition(), e.getMessage()),
            e,
            ConnectorException.Kind.PERMANENT);
      }
    }
    preparedRecords.clear();
  }

  void flushRecords() {
    producer.flush();
  }

  CompletableFuture<?> saveBookmark() {
    return bookmark.savePosition();
  }

  void abortProducer() {
    producer.abort();
  }

  /** Returns the position to use if the job refuses the saved one, or throws {@code refusal}. */
  private SourcePosition rewindToBookmark(RequestException refusal) {
    if (!refusal.getCode().equals(ProducerErrors.POSITION_AHEAD)) {
      throw refusal;
    }
    SourcePosition position = bookmark.findRewindPosition().orElseThrow(() -> refusal);
    System.err.println(
        "gtflow: the job lacks records before the saved position of "
            + stateKey
            + "; rewinding to offset "
            + position.offset().offset());
    intents.removeIntentsBefore(Long.MAX_VALUE);
    return position;
  }

  /** Finds which intended records were stored, and returns the offset of the first other one. */
  private OffsetAndMetadata resolveIntents(OffsetAndMetadata savedOffset) {
    List<Entry> entries = intents.listEntries(false, savedOffset.offset());
    intents.removeUnresolvedIntents();
    // The result is empty if Kafka has lost intents. The producer then verifies a replay.
    StoredRecords stored =
        producer
            .findStoredRecords(entries.stream().mapToInt(Entry::routingHash).toArray())
            .orElse(null);
    if (stored == null || stored.indexes().isEmpty()) {
      return savedOffset;
    }
    intents.addEntries(true, stored.indexes().stream().mapToObj(entries::get).toList());
    producer.abort();
    producer = producerFactory.apply(ProducerOptions.DEFAULT.withResumeToken(stored.token()));
    int prefixLength = stored.indexes().nextClearBit(0);
    return prefixLength == 0 ? savedOffset : entries.get(prefixLength - 1).getNextOffset();
  }

  private ResumeToken removeAcknowledgedEntries() {
    ResumeToken token = producer.getResumeToken();
    Entry lastEntry = null;
    for (; acknowledgedCount < token.recordCount(); acknowledgedCount++) {
      lastEntry = unacknowledgedEntries.remove();
    }
    if (unacknowledgedEntries.isEmpty()) {
      acknowledgedOffset = nextOffset;
    } else if (lastEntry != null) {
      acknowledgedOffset = lastEntry.getNextOffset();
    }
    return token;
  }
}
