package dev.gtflow.connectors.kafka;

import dev.gtflow.client.CountedRepeat;
import dev.gtflow.connectors.kafka.SendIntent.Entry;
import dev.gtflow.protocol.wire.RecordCursor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;

/**
 * Converts a position of format version 2 or lower. The job then counted each partition's records,
 * so their offsets come from the saved intents, or else from reading them again.
 */
final class CountedConversion {
  private final SourcePosition start;
  private final CountedRepeat repeat;

  /** Stored records that {@code start}'s token counts, so that they are no part of the repeat. */
  private final Set<Entry> skippedEntries;

  private final List<Entry> storedEntries = new ArrayList<>();
  private OffsetAndMetadata offset;
  private long consumedCount;
  private boolean hasGap;

  /**
   * Starts at {@code start}. {@code hasGap} says that Kafka has deleted the first records after it.
   */
  CountedConversion(
      SourcePosition start, CountedRepeat repeat, Set<Entry> skippedEntries, boolean hasGap) {
    this.start = start;
    this.repeat = repeat;
    this.skippedEntries = skippedEntries;
    this.hasGap = hasGap;
    offset = start.offset();
  }

  /** Returns whether all records that the job has were found. */
  boolean isComplete() {
    return repeat.getRemainingCount() == 0;
  }

  boolean hasMismatch() {
    return repeat.hasMismatch();
  }

  long getConsumedCount() {
    return consumedCount;
  }

  void addIntents(List<Entry> intents) {
    for (Entry entry : intents) {
      addEntry(entry, repeat.tryConsumeHash(entry.routingHash()));
    }
  }

  /**
   * Takes the next record that Kafka has.
   *
   * @param isUnverified whether to take all records for stored that may be, whichever ones Kafka
   *     has lost
   */
  void addRecord(ConsumerRecord<String, byte[]> record, boolean isUnverified) {
    if (record.value() != null
        && record.value().length <= RecordCursor.MAX_RECORD_BYTES
        && !isComplete()) {
      Entry entry = Entry.create(record);
      if (!skippedEntries.contains(entry)) {
        addEntry(
            entry, repeat.tryConsumeRecord(record.value()) || (isUnverified && !repeat.hasKey()));
      }
    }
  }

  SourcePosition getPosition() {
    long countAfterOffset = listStoredEntries().size();
    return new SourcePosition(
        offset,
        repeat.getEndToken(),
        start.token().recordCount() + consumedCount - countAfterOffset,
        start.numbering());
  }

  /** Returns the records after the position that the job has, in order. */
  List<Entry> listStoredEntries() {
    return Stream.concat(skippedEntries.stream(), storedEntries.stream())
        .filter(entry -> entry.offset() >= offset.offset())
        .sorted(Comparator.comparingLong(Entry::offset))
        .toList();
  }

  /**
   * Only the records after the first unstored one need memory. They were in a producer's buffer
   * together.
   */
  private void addEntry(Entry entry, boolean isStored) {
    hasGap |= !isStored;
    consumedCount += isStored ? 1 : 0;
    if (!hasGap) {
      offset = entry.getNextOffset();
    } else if (isStored) {
      storedEntries.add(entry.withoutHash());
    }
  }
}
