package dev.gtflow.connectors.kafka;

import dev.gtflow.client.Producer;
import dev.gtflow.client.ProducerOptions;
import dev.gtflow.client.ResumeToken;
import dev.gtflow.connectors.common.ConnectorException;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import dev.gtflow.protocol.ingest.ProducerErrors;
import dev.gtflow.protocol.ingest.StreamPosition;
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
 * Sends one Kafka partition through a producer of its own, which numbers records by their offsets.
 * The job therefore recognizes a repeat even if Kafka has since deleted its neighbors. For each
 * poll, the caller prepares the records, commits the {@linkplain #collectState state}, and then
 * sends them.
 */
final class PartitionForwarder {
  private static final String INITIAL_KEY_SUFFIX = "/initial";

  /**
   * A position that can be saved once the job has acknowledged the numbers below {@code
   * endSequence}.
   */
  private record PendingPosition(OffsetAndMetadata offset, long recordCount, long endSequence) {}

  private record OpenPosition(SourcePosition position, Producer producer) {}

  private final String stateKey;
  private final Function<ProducerOptions, Producer> producerFactory;
  private final IntentLog intents;
  private final PositionBookmark bookmark;
  private final ReplayTarget replayTarget;

  /** Records after the saved position that the job has stored without their offsets. */
  private final Set<Entry> storedEntries = new HashSet<>();

  private final Deque<PendingPosition> pendingPositions = new ArrayDeque<>();
  private final List<ConsumerRecord<String, byte[]>> preparedRecords = new ArrayList<>();

  /** The position before the first bookmark, for a backup that has none. */
  private @Nullable String initialPosition;

  private CompletableFuture<?> lastFlush = CompletableFuture.completedFuture(null);
  private Producer producer;
  private SourcePosition acknowledged;
  private OffsetNumbering numbering;
  private OffsetNumbering bookmarkedNumbering;
  private OffsetAndMetadata nextOffset;

  /** The number of records before {@link #nextOffset}. */
  private long readCount;

  /** The number after the last record that this producer or its resume token covers. */
  private long endSequence;

  /** Whether the job has records without offsets that no intent names. */
  private boolean needsReplay;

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
    OpenPosition start =
        session
            .findState(stateKey)
            .map(saved -> openSavedPosition(SourcePosition.decode(saved)))
            .orElseGet(() -> openFirstPosition(firstOffset));
    // A crash may have come between the commit of a new numbering and its bookmark.
    bookmarkedNumbering = OffsetNumbering.IDENTITY;
    continueFrom(start);
    CountedConversion conversion = createConversion(/* hasGap= */ false);
    if (start.position().isCounted() || !conversion.isComplete()) {
      conversion.addIntents(intents.listEntries(false, nextOffset.offset()));
      needsReplay = !conversion.isComplete();
      if (!needsReplay) {
        finishConversion(conversion);
      }
    }
  }

  OffsetAndMetadata getNextOffset() {
    return nextOffset;
  }

  /** Returns the offset after the job's last record, if that is beyond the next offset. */
  Optional<OffsetAndMetadata> findStoredEndOffset() {
    StreamPosition latest = producer.getLatestStoredPosition();
    return Stream.concat(
            storedEntries.stream().map(Entry::getNextOffset),
            numbering.findEndOffset(latest.recordCount()).stream()
                .mapToObj(offset -> SourcePosition.createOffset(offset, latest.hash())))
        .filter(end -> end.offset() > nextOffset.offset())
        .max(Comparator.comparingLong(OffsetAndMetadata::offset));
  }

  /**
   * Returns whether the job is known to have every record from the next offset up to {@code
   * offset}.
   */
  boolean hasStoredRecordsBefore(long offset) {
    return producer.getLowestStoredSequence() > numbering.computeSequence(offset - 1);
  }

  /** Returns how many records were read after the position that the job has acknowledged. */
  long countPendingRecords() {
    return readCount - acknowledged.recordCount();
  }

  /**
   * Continues at an offset that need not follow the records read so far. Returns false if that
   * needs acknowledgments first: after a truncation, the offsets of pending positions belong to
   * other records.
   */
  boolean tryMoveToOffset(OffsetAndMetadata offset) {
    if (offset.offset() < nextOffset.offset()) {
      advancePosition();
      if (!pendingPositions.isEmpty()) {
        return false;
      }
      truncateStoredRecords(offset.offset());
    }
    moveToOffset(offset);
    return true;
  }

  /** Gives the records from {@code offset} on numbers that no truncated record has had. */
  void truncateStoredRecords(long offset) {
    long unusedSequence =
        Math.max(
            Math.max(endSequence, producer.getLatestStoredPosition().recordCount()),
            numbering.computeSequence(Math.max(offset, nextOffset.offset())));
    numbering = numbering.renumberFrom(offset, unusedSequence, acknowledged.offset().offset());
    intents.truncateEntries(offset);
    loadStoredEntries();
  }

  /** Takes the records of one poll, after which the consumer is at {@code endOffset}. */
  void prepareRecords(List<ConsumerRecord<String, byte[]>> records, OffsetAndMetadata endOffset) {
    for (ConsumerRecord<String, byte[]> record : records) {
      if (record.value() != null && record.offset() >= nextOffset.offset()) {
        readCount++;
        replayTarget.recordOffset(record.offset(), readCount);
        long sequence = numbering.computeSequence(record.offset());
        if (sequence >= endSequence
            && (storedEntries.isEmpty() || !storedEntries.remove(Entry.create(record)))) {
          preparedRecords.add(record);
          endSequence = sequence + 1;
        }
      }
    }
    // An empty fetch reports no leader epoch, without which a truncation would go unnoticed.
    if (endOffset.offset() > nextOffset.offset()
        || (endOffset.offset() == nextOffset.offset() && nextOffset.leaderEpoch().isEmpty())) {
      moveToOffset(endOffset);
    }
  }

  boolean needsReplay() {
    return needsReplay;
  }

  /**
   * Finds the job's records without offsets among Kafka's, by their counts and checksums. Call it
   * before preparing any record.
   *
   * @param firstOffset the first that Kafka has
   * @param skipsUnverified whether to omit all records that the job may have, if that fails
   * @return false if it failed
   */
  boolean tryReplayRecords(
      PartitionScanner scanner, long firstOffset, long endOffset, boolean skipsUnverified) {
    CountedConversion conversion =
        scanRecords(scanner, firstOffset, endOffset, /* isUnverified= */ false);
    if (!conversion.isComplete() || conversion.hasMismatch()) {
      if (!skipsUnverified) {
        return false;
      }
      conversion = scanRecords(scanner, firstOffset, endOffset, /* isUnverified= */ true);
      System.err.printf(
          "gtflow: skipping %s records of %s from offset %s on, which the job may already have%n",
          conversion.getConsumedCount(), stateKey, nextOffset.offset());
    }
    needsReplay = false;
    finishConversion(conversion);
    return true;
  }

  /**
   * After a rewind, returns how many records that had been acknowledged are known to be gone from
   * Kafka. A positive result ends the check.
   *
   * @param endOffset the end of the Kafka partition when this forwarder was created
   */
  long detectMissingRecords(long endOffset) {
    return replayTarget.detectMissingRecords(nextOffset.offset(), endOffset);
  }

  /** Adds the acknowledged position to {@code state}. */
  void collectState(Map<String, String> state) {
    advancePosition();
    String position = acknowledged.encode();
    state.put(stateKey, position);
    intents.removeIntentsBefore(acknowledged.offset().offset());
    intents.collectState(state);
    replayTarget.collectState(state);
    // A bookmark cannot name stored records after its offset.
    if (intents.listEntries(true, acknowledged.offset().offset()).isEmpty()) {
      bookmark.setPosition(position);
      if (initialPosition == null) {
        initialPosition = position;
        state.put(stateKey + INITIAL_KEY_SUFFIX, position);
      }
    }
  }

  void sendPreparedRecords() {
    producer.throwIfFailed();
    if (!numbering.equals(bookmarkedNumbering)) {
      // A backup with the new numbers must have their numbering, or its replay would skip records.
      StallReporter.reportIfSlow("a checkpoint of the job", bookmark.savePosition()::join);
      bookmarkedNumbering = numbering;
    }
    for (ConsumerRecord<String, byte[]> record : preparedRecords) {
      try {
        producer.sendNumbered(
            numbering.computeSequence(record.offset()),
            record.leaderEpoch().orElse(SourcePosition.NO_EPOCH),
            record.value());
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

  private void moveToOffset(OffsetAndMetadata offset) {
    nextOffset = offset;
    if (!pendingPositions.isEmpty() && pendingPositions.getLast().endSequence() == endSequence) {
      pendingPositions.removeLast();
    }
    pendingPositions.add(new PendingPosition(offset, readCount, endSequence));
  }

  private void advancePosition() {
    ResumeToken token = producer.getResumeToken();
    PendingPosition passed =
        new PendingPosition(acknowledged.offset(), acknowledged.recordCount(), 0);
    while (!pendingPositions.isEmpty()
        && pendingPositions.element().endSequence() <= token.recordCount()) {
      passed = pendingPositions.remove();
    }
    acknowledged = new SourcePosition(passed.offset(), token, passed.recordCount(), numbering);
  }

  private void continueFrom(OpenPosition start) {
    producer = start.producer();
    acknowledged = start.position();
    numbering = acknowledged.numbering();
    nextOffset = acknowledged.offset();
    readCount = acknowledged.recordCount();
    endSequence = acknowledged.token().recordCount();
    replayTarget.startReplay(readCount);
    loadStoredEntries();
  }

  private void loadStoredEntries() {
    storedEntries.clear();
    intents
        .listEntries(true, nextOffset.offset())
        .forEach(entry -> storedEntries.add(entry.withoutHash()));
  }

  private CountedConversion createConversion(boolean hasGap) {
    return new CountedConversion(
        acknowledged, producer.createCountedRepeat(), Set.copyOf(storedEntries), hasGap);
  }

  private CountedConversion scanRecords(
      PartitionScanner scanner, long firstOffset, long endOffset, boolean isUnverified) {
    CountedConversion conversion = createConversion(firstOffset > nextOffset.offset());
    scanner.scanRecords(
        nextOffset.offset(),
        endOffset,
        records -> {
          records.stream()
              .filter(record -> record.offset() < endOffset)
              .forEach(record -> conversion.addRecord(record, isUnverified));
          return !conversion.isComplete();
        });
    return conversion;
  }

  private void finishConversion(CountedConversion conversion) {
    intents.setStoredEntries(conversion.listStoredEntries());
    producer.abort();
    continueFrom(openPosition(conversion.getPosition()));
  }

  private OpenPosition openPosition(SourcePosition position) {
    return new OpenPosition(
        position,
        producerFactory.apply(
            ProducerOptions.DEFAULT.withOwnSequences().withResumeToken(position.token())));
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
    OpenPosition start = openPosition(bookmark.createStartPosition(firstOffset));
    boolean hasNumberedRecords = start.producer().getLatestStoredPosition().recordCount() > 0;
    if (!hasNumberedRecords
        && start.producer().createCountedRepeat().getRemainingCount() == 0
        && bookmark.getProducerId().equals(stateKey)) {
      return start;
    }
    // Without a bookmark, records that Kafka has deleted since the job's last one must be noticed.
    long offset =
        hasNumberedRecords
            ? Math.min(firstOffset, start.producer().getLowestStoredSequence())
            : firstOffset;
    start.producer().abort();
    return openPosition(bookmark.findPosition().orElse(bookmark.createStartPosition(offset)));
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
            + start.position().offset().offset());
    long refusedOffset = refused.offset().offset();
    replayTarget.extendTarget(
        refusedOffset,
        refused.recordCount()
            - (refused.isCounted() ? intents.listEntries(true, refusedOffset).size() : 0));
    intents.removeIntentsBefore(Long.MAX_VALUE);
    return start;
  }
}
