package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What readers have seen of one sink. Every record is checked when it is read. */
final class SinkHistory {
  private record Route(String key, String account) {}

  private final Sink sink;
  private final SinkRecords<StampedEvent> records;
  private final Map<String, BitSet> sequencesByKey = new HashMap<>();
  private final Map<Route, Long> lastSequenceByRoute = new HashMap<>();
  private final Map<String, Long> lineCountByAccount = new HashMap<>();

  SinkHistory(Sink sink) {
    this.sink = sink;
    records = new SinkRecords<>(sink.name(), StampedEvent.OUTPUT.codec(), this::checkNewEvent);
  }

  long getRecordCount() {
    return records.getRecords().size();
  }

  /** Returns the lowest sequence number of {@code key} that no reader has seen. */
  int findFirstMissingSequence(String key) {
    return getSequences(key).nextClearBit(1);
  }

  List<StampedEvent> addBatch(SinkBatch batch) {
    return records.addBatch(batch);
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
