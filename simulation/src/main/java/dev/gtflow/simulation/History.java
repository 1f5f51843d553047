package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** What the clients of one run sent, had acknowledged and read. */
final class History {
  private record InputId(String key, long sequence) {}

  private final Map<String, Integer> sentCountByKey = new HashMap<>();
  private final Map<String, Integer> acknowledgedCountByKey = new TreeMap<>();
  private final Map<InputId, StampedEvent> eventsByInput = new HashMap<>();
  private final Map<Sink, SinkHistory> sinks = new EnumMap<>(Sink.class);

  void recordSend(String key, int sequence) {
    sentCountByKey.merge(key, sequence, Math::max);
  }

  void recordAcknowledgment(String key, int sequence) {
    acknowledgedCountByKey.merge(key, sequence, Math::max);
  }

  void recordRead(Sink sink, SinkBatch batch) {
    List<StampedEvent> events = batch.decode(StampedEvent.OUTPUT.codec());
    events.forEach(event -> checkStamp(sink, event.withLedgerPosition(0)));
    getSink(sink).addBatch(batch, events);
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
