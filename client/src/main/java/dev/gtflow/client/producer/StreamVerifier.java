package dev.gtflow.client.producer;

import dev.gtflow.protocol.ingest.RunningPosition;
import dev.gtflow.protocol.ingest.StreamPosition;
import dev.gtflow.protocol.wire.Bytes;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Computes the checksum of a producer's stream, and compares it with those that ranges have stored
 * from earlier instances. The records that a {@link CountedOverlap} recognizes have checksums of
 * their own and are left out, because a resume token of their time has none for the whole stream.
 */
final class StreamVerifier {
  private final ProducerSession session;
  private final CountedOverlap counted;
  private final RunningPosition checksum;

  /** By record count, the stored checksums that the stream has not reached yet. */
  private final NavigableMap<Long, Integer> expectedChecksums = new TreeMap<>();

  /** By the number of an append's first record, the checksum after each of its records. */
  private final NavigableMap<Long, int[]> history = new TreeMap<>();

  private long historyBytes;

  StreamVerifier(ProducerSession session, StreamPosition start, CountedOverlap counted) {
    this.session = session;
    this.counted = counted;
    checksum = new RunningPosition(start);
  }

  StreamPosition getPosition() {
    return checksum.toPosition();
  }

  /**
   * Returns how many records must still be appended before the stream is known to be the stored
   * one.
   */
  long getOverlapCount() {
    return Math.max(
        counted.getRemainingCount(),
        expectedChecksums.isEmpty() ? 0 : expectedChecksums.lastKey() - checksum.getRecordCount());
  }

  long getHistoryBytes() {
    return historyBytes;
  }

  /**
   * Compares now or when the stream gets there. A prefix before the history is this instance's own,
   * or ends among acknowledged records, none of which it can make the producer skip.
   */
  void expectPrefix(StreamPosition stored) {
    long count = stored.recordCount();
    Map.Entry<Long, int[]> append = history.lowerEntry(count);
    if (count > checksum.getRecordCount()) {
      requireEqual(
          expectedChecksums.computeIfAbsent(count, unused -> stored.hash()), stored.hash());
    } else if (count == checksum.getRecordCount() && count > 0) {
      requireEqual(getPosition().hash(), stored.hash());
    } else if (append != null && count - append.getKey() <= append.getValue().length) {
      requireEqual(append.getValue()[(int) (count - append.getKey()) - 1], stored.hash());
    }
  }

  /**
   * Adds consecutively numbered records, and returns those that no counted position covers.
   *
   * @param keepsHistory whether an earlier instance may still store a prefix that ends among them
   */
  RecordBuffer addRecords(RecordBuffer records, boolean keepsHistory) {
    int recordCount = records.getRecordCount();
    if (keepsHistory || counted.getRemainingCount() > 0) {
      return addEachRecord(records, keepsHistory);
    }
    for (int index = 0; index < recordCount; ) {
      long nextCount = expectedChecksums.isEmpty() ? Long.MAX_VALUE : expectedChecksums.firstKey();
      int count = (int) Math.min(recordCount - index, nextCount - checksum.getRecordCount());
      int start = records.getStart(index);
      index += count;
      checksum.addRecords(records.getArray(), start, records.getEnd(index - 1) - start, count);
      compareIfExpected();
    }
    return records;
  }

  void removeHistoryBefore(long sequence) {
    while (!history.isEmpty() && history.firstKey() < sequence) {
      historyBytes -= (long) Integer.BYTES * history.pollFirstEntry().getValue().length;
    }
  }

  private RecordBuffer addEachRecord(RecordBuffer records, boolean keepsHistory) {
    int[] checksums = new int[records.getRecordCount()];
    if (keepsHistory) {
      history.put(checksum.getRecordCount(), checksums);
      historyBytes += (long) Integer.BYTES * checksums.length;
    }
    RecordBuffer remaining = new RecordBuffer();
    for (int index = 0; index < checksums.length; index++) {
      Bytes record = records.getRecord(index);
      boolean isCounted = counted.tryConsumeRecord(records.getRoutingHash(index), record);
      if (counted.hasMismatch()) {
        throw session.createMismatchError("differs from");
      }
      checksum.addRecords(record.array(), record.offset(), isCounted ? 0 : record.length(), 1);
      checksums[index] = getPosition().hash();
      compareIfExpected();
      if (!isCounted) {
        remaining.copyRecord(records, index);
      }
    }
    return remaining;
  }

  private void compareIfExpected() {
    if (!expectedChecksums.isEmpty() && expectedChecksums.firstKey() == checksum.getRecordCount()) {
      requireEqual(getPosition().hash(), expectedChecksums.pollFirstEntry().getValue());
    }
  }

  private void requireEqual(int actualChecksum, int storedChecksum) {
    if (actualChecksum != storedChecksum) {
      throw session.createMismatchError("differs from");
    }
  }
}
