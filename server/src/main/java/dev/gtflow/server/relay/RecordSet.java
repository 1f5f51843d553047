package dev.gtflow.server.relay;

import dev.gtflow.protocol.ingest.RangeSequence;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.range.RangeTable;
import java.util.List;

/**
 * Some records of one HTTP producer. A range stores its records in order, so one number for each
 * range describes both what a request sends and what a failure leaves unstored.
 *
 * @param firstSequence where the first request with any of them starts
 * @param starts the set has a range's records from that number up to {@code endSequence}; in hash
 *     order
 */
record RecordSet(long firstSequence, long endSequence, List<RangeSequence> starts) {
  /** The start of a range that has no record in the set. */
  static final long NO_RECORDS = Long.MAX_VALUE;

  boolean isEmpty() {
    return starts.isEmpty();
  }

  RangeTable<Long> toTable() {
    RangeTable<Long> table = new RangeTable<>(NO_RECORDS);
    starts.forEach(start -> table.updateValues(start.range(), unused -> start.sequence()));
    return table;
  }

  /** Returns this interval with the starts in {@code table}. */
  RecordSet withStarts(RangeTable<Long> table) {
    table.updateValues(HashRange.FULL, start -> start < endSequence ? start : NO_RECORDS);
    return new RecordSet(firstSequence, endSequence, RangeSequence.listPieces(table, NO_RECORDS));
  }

  /** Joins two sets of unstored records. A range that lacks one record lacks all later ones. */
  RecordSet mergeWith(RecordSet other) {
    RangeTable<Long> table = toTable();
    other.starts.forEach(
        start -> table.updateValues(start.range(), known -> Math.min(known, start.sequence())));
    return new RecordSet(
            Math.min(firstSequence, other.firstSequence),
            Math.max(endSequence, other.endSequence),
            List.of())
        .withStarts(table);
  }

  RecordSet removeBefore(long sequence) {
    RangeTable<Long> table = toTable();
    table.updateValues(HashRange.FULL, start -> Math.max(start, sequence));
    return new RecordSet(Math.max(firstSequence, sequence), endSequence, List.of())
        .withStarts(table);
  }
}
