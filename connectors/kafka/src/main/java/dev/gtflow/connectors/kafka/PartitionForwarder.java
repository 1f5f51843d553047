package dev.gtflow.connectors.kafka;

import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.client.StoredRecords;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Sends one Kafka partition through a producer of its own. For each poll, the caller prepares the
 * records, commits the {@linkplain #collectState state} that names them, and then sends them.
 */
final class PartitionForwarder {
  private static final String INITIAL_KEY_SUFFIX = "/initial";
  private static final String REFUSED_KEY_SUFFIX = "/refused";

  private final String stateKey;
  private final Function<ProducerOptions, Producer> producerFactory;
  private final IntentLog intents;
  private final PositionBookmark bookmark;
  private final ReplayTarget replayTarget;

  /** Records after the saved position that an earlier instance has stored. */
  private final Set<Entry> storedEntries = new HashSet<>();

  /** Saved intents that Kafka is expected to return again; see {@link #resolveIntents}. */
  private final Deque<Entry> repeatedEntries = new ArrayDeque<>();

  /** The records from index {@code acknowledgedCount} of the producer's sequence on. */
  private final Deque<Entry> unacknowledgedEntries = new ArrayDeque<>();

  private final List<ConsumerRecord<String, byte[]>> preparedRecords = new ArrayList<>();

  /**
   * The length of the sequence up to which records that no intent names must be repeated, or 0.
   * Intents saved before the producer has verified those would pass other records for them.
   */
  private long replayEndCount;

  /** The position before the first bookmark, for a backup that has none. */
  private @Nullable String initialPosition;

  /** The last position in the job whose backup was restored. */
  private @Nullable String refusedPosition;

  private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(null);
  private Producer producer;
  private long acknowledgedCount;
  private long truncatedOffsetCount;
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
    replayTarget = new ReplayTarget(session, stateKey);
    initialPosition = session.findState(stateKey + INITIAL_KEY_SUFFIX).orElse(null);
    refusedPosition = session.findState(stateKey + REFUSED_KEY_SUFFIX).orElse(null);
    OpenPosition start =
        session
            .findState(stateKey)
            .map(saved -> openSavedPosition(SourcePosition.decode(saved)))
            .orElseGet(() -> openFirstPosition(firstOffset));
    producer = start.producer();
    truncatedOffsetCount = start.truncatedOffsetCount();
    continueFromOffset(start.offset(), /* canRepeat= */ true);
  }

  private record OpenPosition(
      OffsetAndMetadata offset, long truncatedOffsetCount, Producer producer) {}

  OffsetAndMetadata getNextOffset() {
    return nextOffset;
  }

  /** Returns the offset after the job's last record, if that is beyond the next offset. */
  Optional<OffsetAndMetadata> findStoredEndOffset() {
    return Stream.concat(storedEntries.stream(), repeatedEntries.stream())
        .filter(entry -> entry.offset() >= nextOffset.offset())
        .max(Comparator.comparingLong(Entry::offset))
        .map(Entry::getNextOffset);
  }

  /** Returns how many records will be acknowledged without further input. */
  int countPendingRecords() {
    return replayEndCount == 0 && repeatedEntries.isEmpty() ? unacknowledgedEntries.size() : 0;
  }

  /**
   * Continues at an offset that need not follow the records read so far. Returns false if that
   * needs acknowledgments first: after a truncation, the offsets of pending records belong to other
   * records, so their intents cannot be kept.
   */
  boolean tryMoveToOffset(OffsetAndMetadata offset) {
    if (offset.offset() < nextOffset.offset()) {
      if (!unacknowledgedEntries.isEmpty()) {
        verifyReplay(nextOffset.offset());
        return false;
      }
      truncatedOffsetCount += nextOffset.offset() - offset.offset();
      intents.truncateEntries(offset.offset());
      loadStoredEntries();
    }
    nextOffset = offset;
    removeAcknowledgedEntries();
    return true;
  }

  /** Drops what the job has from {@code offset} on. Call it before preparing any record. */
  void truncateStoredRecords(long offset) {
    findStoredEndOffset().ifPresent(end -> truncatedOffsetCount += end.offset() - offset);
    cancelRepeat();
    intents.truncateEntries(offset);
    loadStoredEntries();
  }

  /**
   * Stops relying on Kafka to return stored records again. Returns whether it did rely on that; the
   * next offset has then changed.
   */
  boolean cancelRepeat() {
    if (repeatedEntries.isEmpty()) {
      return false;
    }
    reopenProducer(removeAcknowledgedEntries());
    repeatedEntries.clear();
    unacknowledgedEntries.clear();
    continueFromOffset(acknowledgedOffset, /* canRepeat= */ false);
    return true;
  }

  /**
   * Takes the records of one poll, after which the consumer is at {@code endOffset}. Returns false
   * if it took none, and the consumer must seek to {@link #getNextOffset}.
   */
  boolean prepareRecords(
      List<ConsumerRecord<String, byte[]>> records, OffsetAndMetadata endOffset) {
    List<Entry> entries = new ArrayList<>();
    for (ConsumerRecord<String, byte[]> record : records) {
      if (record.value() != null && record.offset() >= nextOffset.offset()) {
        Entry entry = Entry.create(record, producer);
        if (storedEntries.isEmpty() || !storedEntries.remove(entry)) {
          entries.add(entry);
          preparedRecords.add(record);
        }
      }
    }
    List<Entry> expectedEntries =
        repeatedEntries.stream().takeWhile(entry -> entry.offset() < endOffset.offset()).toList();
    int repeatedCount = Math.min(entries.size(), repeatedEntries.size());
    if (!entries.subList(0, repeatedCount).equals(expectedEntries)) {
      preparedRecords.clear();
      cancelRepeat();
      return false;
    }
    expectedEntries.forEach(unused -> repeatedEntries.remove());
    if (replayEndCount == 0) {
      intents.addEntries(false, entries.subList(repeatedCount, entries.size()));
    }
    unacknowledgedEntries.addAll(entries);
    // An empty fetch reports no leader epoch, without which a truncation would go unnoticed.
    if (endOffset.offset() > nextOffset.offset()
        || (endOffset.offset() == nextOffset.offset() && nextOffset.leaderEpoch().isEmpty())) {
      nextOffset = endOffset;
    }
    return true;
  }

  /**
   * Continues exactly at a backup's cut, if the refused position determines it. Call it before
   * preparing any record.
   */
  void findCutAmongDeletedRecords(PartitionScanner scanner, long endOffset) {
    if (refusedPosition == null || !storedEntries.isEmpty()) {
      return;
    }
    SourcePosition refused = SourcePosition.decode(refusedPosition);
    SourcePosition start =
        new SourcePosition(nextOffset, producer.getResumeToken(), truncatedOffsetCount);
    if (refused.offset().offset() <= endOffset && isOfSameJob(refused.token(), start.token())) {
      UnverifiedRecords unverified = new UnverifiedRecords(producer);
      new CutFinder(producer, unverified, scanner, start, refused)
          .findStoredEntries()
          .ifPresent(entries -> skipEntries(entries, unverified.getToken()));
    }
  }

  /**
   * Omits the records that the job may have, instead of repeating them for a comparison. Call it
   * before preparing any record.
   */
  void skipReplay(PartitionScanner scanner, long endOffset) {
    UnverifiedRecords unverified = new UnverifiedRecords(producer);
    scanner.scanRecords(
        nextOffset.offset(),
        endOffset,
        records -> unverified.addEntries(listUnresolvedEntries(records, endOffset)));
    System.err.printf(
        "gtflow: skipping %s records of %s from offset %s on, which the job may already have%n",
        unverified.getCandidates().size(), stateKey, acknowledgedOffset.offset());
    skipEntries(unverified.getCandidates(), unverified.getToken());
  }

  /** Returns whether the job has records that no intent names, and that are not verified yet. */
  boolean isReplaying() {
    return replayEndCount > 0;
  }

  String getProducerId() {
    return bookmark.getProducerId();
  }

  /**
   * After a rewind, returns how many records that had been acknowledged are known to be gone from
   * Kafka. A positive result ends the check.
   *
   * @param endOffset the end of the Kafka partition when this forwarder was created
   */
  long detectMissingRecords(long endOffset) {
    return replayTarget.detectMissingRecords(
        nextOffset.offset(),
        endOffset,
        offset ->
            acknowledgedCount
                + unacknowledgedEntries.stream().filter(entry -> entry.offset() < offset).count()
                - intents.listEntries(true, offset).size());
  }

  /** Throws if the job has records that Kafka did not return before {@code endOffset}. */
  void verifyReplay(long endOffset) {
    if (replayEndCount > 0 && nextOffset.offset() >= endOffset) {
      producer.requireCompleteRepeat();
      endReplay();
    }
  }

  /** Adds the acknowledged position, and the intents after it, to {@code state}. */
  void collectState(Map<String, String> state) {
    ResumeToken token = removeAcknowledgedEntries();
    if (replayEndCount > 0 && acknowledgedCount >= replayEndCount) {
      endReplay();
    }
    if (refusedPosition != null) {
      state.put(stateKey + REFUSED_KEY_SUFFIX, refusedPosition);
    }
    String position = new SourcePosition(acknowledgedOffset, token, truncatedOffsetCount).encode();
    state.put(stateKey, position);
    intents.removeIntentsBefore(acknowledgedOffset.offset());
    intents.collectState(state);
    replayTarget.collectState(state);
    // Otherwise the token counts records after the offset.
    if (intents.listEntries(true, acknowledgedOffset.offset()).isEmpty()) {
      bookmark.setPosition(position);
      if (initialPosition == null) {
        initialPosition = position;
        state.put(stateKey + INITIAL_KEY_SUFFIX, position);
      }
    }
  }

  void sendPreparedRecords() {
    producer.throwIfFailed();
    for (ConsumerRecord<String, byte[]> record : preparedRecords) {
      try {
        producer.send(record.value(), 0, record.value().length);
      } catch (RequestException | IllegalArgumentException e) {
        // Deleting this record from Kafka deletes the earlier ones too, so the job must have them.
        producer.flush();
        throw new ConnectorException(
            "cannot send offset %d of Kafka partition %d: %s%s"
                .formatted(
                    record.offset(),
                    record.partition(),
                    e.getMessage(),
                    record.value().length > RecordCursor.MAX_RECORD_BYTES
                        ? "; --skip-oversized omits such values"
                        : ""),
            e,
            ConnectorException.Kind.PERMANENT);
      }
    }
    preparedRecords.clear();
  }

  /** Tells the job that input waits for acknowledgments, so that no key looks idle. */
  void reportWaitingInput() {
    if (lastFlush.isDone() && countPendingRecords() > 0) {
      lastFlush = producer.startFlush();
    }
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

  /** Returns the records before {@code endOffset} that may follow the producer's position. */
  private List<Entry> listUnresolvedEntries(
      List<ConsumerRecord<String, byte[]>> records, long endOffset) {
    return records.stream()
        .filter(record -> record.offset() < endOffset && UnverifiedRecords.isSendable(record))
        .map(record -> Entry.create(record, producer))
        .filter(entry -> !storedEntries.contains(entry))
        .toList();
  }

  private void skipEntries(List<Entry> entries, ResumeToken token) {
    intents.addEntries(true, entries);
    reopenProducer(token);
    continueFromOffset(acknowledgedOffset, /* canRepeat= */ false);
  }

  private void endReplay() {
    replayEndCount = 0;
    intents.addEntries(false, List.copyOf(unacknowledgedEntries));
  }

  /** Two jobs' record counts are not comparable, since one may have skipped deleted records. */
  private static boolean isOfSameJob(ResumeToken first, ResumeToken second) {
    return first.clusterId() == second.clusterId() && first.jobId() == second.jobId();
  }

  private OpenPosition openPosition(SourcePosition position) {
    return new OpenPosition(
        position.offset(),
        position.truncatedOffsetCount(),
        producerFactory.apply(ProducerOptions.DEFAULT.withResumeToken(position.token())));
  }

  /** Returns empty if the job lacks records before {@code position}. */
  private Optional<OpenPosition> tryOpenPosition(SourcePosition position) {
    try {
      return Optional.of(openPosition(position));
    } catch (RequestException e) {
      if (!e.getCode().equals(ProducerErrors.POSITION_AHEAD)) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** The job knows more than Kafka if the state topic was lost, or belongs to another name. */
  private OpenPosition openFirstPosition(long firstOffset) {
    SourcePosition first = bookmark.createStartPosition(firstOffset);
    OpenPosition start = openPosition(first);
    if (start.producer().getPreviouslyStoredCount() == 0
        && bookmark.getProducerId().equals(stateKey)) {
      return start;
    }
    start.producer().abort();
    return openPosition(bookmark.findPosition().orElse(first));
  }

  private OpenPosition openSavedPosition(SourcePosition saved) {
    return tryOpenPosition(saved).orElseGet(() -> rewindPosition(saved));
  }

  private OpenPosition rewindPosition(SourcePosition refused) {
    OpenPosition start =
        bookmark
            .findPosition()
            .or(() -> Optional.ofNullable(initialPosition).map(SourcePosition::decode))
            .flatMap(this::tryOpenPosition)
            .orElseGet(() -> openPosition(bookmark.createStartPosition(0)));
    System.err.println(
        "gtflow: the job lacks records before the saved position of "
            + stateKey
            + "; rewinding to offset "
            + start.offset().offset());
    long refusedOffset = refused.offset().offset();
    if (isOfSameJob(refused.token(), start.producer().getResumeToken())
        && intents.listEntries(true, refusedOffset).isEmpty()) {
      refusedPosition = refused.encode();
    }
    replayTarget.extendTarget(
        refusedOffset,
        refused.token().recordCount() - intents.listEntries(true, refusedOffset).size());
    intents.removeIntentsBefore(Long.MAX_VALUE);
    return start;
  }

  private void continueFromOffset(OffsetAndMetadata offset, boolean canRepeat) {
    acknowledgedOffset = resolveIntents(offset, canRepeat);
    nextOffset = acknowledgedOffset;
    acknowledgedCount = producer.getAcknowledgedCount();
    long unnamedCount = repeatedEntries.isEmpty() ? producer.getPreviouslyStoredCount() : 0;
    replayEndCount = unnamedCount == 0 ? 0 : acknowledgedCount + unnamedCount;
    loadStoredEntries();
  }

  private void loadStoredEntries() {
    storedEntries.clear();
    storedEntries.addAll(intents.listEntries(true, 0));
  }

  private void reopenProducer(ResumeToken token) {
    producer.abort();
    producer = producerFactory.apply(ProducerOptions.DEFAULT.withResumeToken(token));
  }

  /**
   * Finds which intended records were stored, and returns the offset from which to read.
   *
   * <p>A source without a key routes by the index in the producer's sequence. Skipping stored
   * records that are no prefix would change the others' indexes, which no later replay could
   * reproduce. They are therefore repeated, if {@code canRepeat}.
   */
  private OffsetAndMetadata resolveIntents(OffsetAndMetadata savedOffset, boolean canRepeat) {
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
    int prefixLength = stored.indexes().nextClearBit(0);
    List<Entry> sentEntries = entries.subList(0, stored.indexes().length());
    // With a key, records that have one routing hash are stored in order.
    if (canRepeat
        && prefixLength < sentEntries.size()
        && sentEntries.stream()
            .allMatch(entry -> entry.routingHash() == entries.get(0).routingHash())) {
      intents.addEntries(false, sentEntries);
      repeatedEntries.addAll(sentEntries);
      return savedOffset;
    }
    intents.addEntries(true, stored.indexes().stream().mapToObj(entries::get).toList());
    reopenProducer(stored.token());
    return prefixLength == 0 ? savedOffset : entries.get(prefixLength - 1).getNextOffset();
  }

  private ResumeToken removeAcknowledgedEntries() {
    ResumeToken token = producer.getResumeToken();
    Entry lastEntry = null;
    for (; acknowledgedCount < token.recordCount(); acknowledgedCount++) {
      lastEntry = unacknowledgedEntries.remove();
    }
    // If the replay fails, a later CutFinder must know the offsets that were skipped.
    boolean isSkipUnverified =
        acknowledgedCount < replayEndCount
            && refusedPosition != null
            && nextOffset.offset() > acknowledgedOffset.offset();
    if (unacknowledgedEntries.isEmpty() && !isSkipUnverified) {
      acknowledgedOffset = nextOffset;
    } else if (lastEntry != null) {
      acknowledgedOffset = lastEntry.getNextOffset();
    }
    return token;
  }
}
