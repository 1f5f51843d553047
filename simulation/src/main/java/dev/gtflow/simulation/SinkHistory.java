package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What readers have seen of one sink. Every record is checked when it is read. */
final class SinkHistory {
  private record Partition(int groupId, int index) {}

  private record Route(String key, String account) {}

  private final Sink sink;
  private final Map<Partition, List<StampedEvent>> eventsByPartition = new HashMap<>();
  private final Map<String, BitSet> sequencesByKey = new HashMap<>();
  private final Map<Route, Long> lastSequenceByRoute = new HashMap<>();
  private final Map<String, Long> lineCountByAccount = new HashMap<>();
  private long recordCount;

  SinkHistory(Sink sink) {
    this.sink = sink;
  }

  long getRecordCount() {
    return recordCount;
  }

  /** Returns the lowest sequence number of {@code key} that no reader has seen. */
  int findFirstMissingSequence(String key) {
    return getSequences(key).nextClearBit(1);
  }

  void addBatch(SinkBatch batch, List<StampedEvent> events) {
    List<StampedEvent> known =
        eventsByPartition.computeIfAbsent(
            new Partition(batch.groupId(), batch.partition()), partition -> new ArrayList<>());
    if (batch.firstOffset() > known.size()) {
      throw new Violation(
          sink + " skipped from offset " + known.size() + " to " + batch.firstOffset());
    }
    int offset = (int) batch.firstOffset();
    for (StampedEvent event : events) {
      if (offset == known.size()) {
        checkNewEvent(event);
        known.add(event);
        recordCount++;
      } else if (!known.get(offset).equals(event)) {
        throw new Violation(
            sink + " changed at offset " + offset + " from " + known.get(offset) + " to " + event);
      }
      offset++;
    }
  }

  private void checkNewEvent(StampedEvent event) {
    BitSet sequences = getSequences(event.key());
    if (sequences.get((int) event.sequence())) {
      throw new Violation(sink + " repeats " + event);
    }
    if (sink.isInSourceOrder() && event.sequence() != findFirstMissingSequence(event.key())) {
      throw new Violation(
          sink + " has " + event + " before sequence " + findFirstMissingSequence(event.key()));
    }
    sequences.set((int) event.sequence());
    if (sink == Sink.LEDGER) {
      long expectedPosition = lineCountByAccount.merge(event.getAccount(), 1L, Long::sum);
      Long lastSequence =
          lastSequenceByRoute.put(new Route(event.key(), event.getAccount()), event.sequence());
      if (event.ledgerPosition() != expectedPosition
          || (lastSequence != null && lastSequence > event.sequence())) {
        throw new Violation(
            "the ledger has "
                + event
                + " at position "
                + expectedPosition
                + ", after sequence "
                + lastSequence);
      }
    }
  }

  private BitSet getSequences(String key) {
    return sequencesByKey.computeIfAbsent(key, unused -> new BitSet());
  }
}
