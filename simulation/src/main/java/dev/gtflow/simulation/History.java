package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** What the clients of one run sent, had acknowledged and read. */
final class History {
  private record InputId(String key, long sequence) {}

  private final Map<String, Integer> sentCountByKey = new HashMap<>();
  private final Map<String, Integer> acknowledgedCountByKey = new TreeMap<>();
  private final Map<InputId, StampedEvent> eventsByInput = new HashMap<>();
  private final Map<Sink, SinkHistory> sinks = new EnumMap<>(Sink.class);

  private final Map<String, List<Long>> sendNanosByKey = new TreeMap<>();
  private final Optional<LongSupplier> retentionClock;

  History() {
    this(Optional.empty());
  }

  /**
   * With {@code retentionClock}, in nanoseconds, the records of {@link RetainedRead#SINK} expire.
   */
  History(Optional<LongSupplier> retentionClock) {
    this.retentionClock = retentionClock;
  }

  /** A flush does not wait for timers that are not yet due. */
  boolean isCompleteAfterFlush(Sink sink) {
    return sink != Sink.DEDUPLICATED || retentionClock.isEmpty();
  }

  Set<String> getKeys() {
    return sendNanosByKey.keySet();
  }

  /** Returns how many records of {@code key} were generated more than the retention ago. */
  long countExpiredRecords(String key) {
    long cutoffNanos = getNowNanos() - RetainedRead.RETENTION.toNanos();
    return sendNanosByKey.getOrDefault(key, List.of()).stream()
        .filter(nanos -> nanos < cutoffNanos)
        .count();
  }

  /** Returns whether {@code sink} may have deleted records by now. */
  boolean hasExpiredRecords(Sink sink) {
    return sink == RetainedRead.SINK
        && getKeys().stream().anyMatch(key -> countExpiredRecords(key) > 0);
  }

  void recordSend(String key, int sequence) {
    sendNanosByKey.computeIfAbsent(key, unused -> new ArrayList<>()).add(getNowNanos());
    sentCountByKey.merge(key, sequence, Math::max);
  }

  void recordAcknowledgment(String key, int sequence) {
    acknowledgedCountByKey.merge(key, sequence, Math::max);
  }

  List<StampedEvent> recordRead(Sink sink, SinkBatch batch) {
    List<StampedEvent> events = batch.decode(StampedEvent.OUTPUT.codec());
    events.forEach(event -> checkStamp(sink, event.withLedgerPosition(0)));
    getSink(sink).addBatch(batch, events);
    return events;
  }

  long getRecordCount(Sink sink) {
    return getSink(sink).getRecordCount();
  }

  /** Describes an acknowledged input that some sink lacks. */
  Optional<String> findMissingOutput() {
    for (Sink sink : Sink.values()) {
      for (Map.Entry<String, Integer> acknowledged : acknowledgedCountByKey.entrySet()) {
        int sequence = getSink(sink).findFirstMissingSequence(acknowledged.getKey());
        if (sequence <= acknowledged.getValue()) {
          return Optional.of(
              sink + " lacks acknowledged input " + acknowledged.getKey() + "#" + sequence);
        }
      }
    }
    return Optional.empty();
  }

  private long getNowNanos() {
    return retentionClock.map(LongSupplier::getAsLong).orElse(0L);
  }

  private void checkStamp(Sink sink, StampedEvent event) {
    if (event.sequence() > sentCountByKey.getOrDefault(event.key(), 0)) {
      throw new Violation(sink + " has " + event + ", which was never sent");
    }
    StampedEvent other =
        eventsByInput.putIfAbsent(new InputId(event.key(), event.sequence()), event);
    if (other != null && !other.equals(event)) {
      throw new Violation(sink + " has " + event + ", but a reader has seen " + other);
    }
    StampedEvent previous = eventsByInput.get(new InputId(event.key(), event.sequence() - 1));
    if (previous != null && previous.stamp() != event.previousStamp()) {
      throw new Violation(sink + " has " + event + ", which does not follow " + previous);
    }
  }

  private SinkHistory getSink(Sink sink) {
    return sinks.computeIfAbsent(sink, SinkHistory::new);
  }
}
