package dev.gtflow.simulation;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * One reader's view of the sink with a retention. It may lack only an expired prefix of each key.
 */
final class RetainedRead {
  static final Sink SINK = Sink.REORDERED;
  static final Duration RETENTION = Duration.ofSeconds(60);

  private final History history;
  private final Map<String, Long> lastSequenceByKey = new HashMap<>();

  RetainedRead(History history) {
    this.history = history;
  }

  void checkEvent(StampedEvent event) {
    Long lastSequence = lastSequenceByKey.put(event.key(), event.sequence());
    if (lastSequence != null && event.sequence() != lastSequence + 1) {
      throw new Violation(
          "a reader of " + SINK + " got " + event + " after sequence " + lastSequence);
    }
    if (lastSequence == null && event.sequence() - 1 > history.countExpiredRecords(event.key())) {
      throw new Violation(SINK + " deleted the record before " + event + " within its retention");
    }
  }

  /** Returns how many records this reader got or may have lost to the retention. */
  long countCoveredRecords() {
    return history.getKeys().stream()
        .mapToLong(key -> lastSequenceByKey.getOrDefault(key, history.countExpiredRecords(key)))
        .sum();
  }
}
