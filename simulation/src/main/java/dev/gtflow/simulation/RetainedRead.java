package dev.gtflow.simulation;

import dev.gtflow.client.SinkBatch;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;

/**
 * One reader's view of the sink with a retention. It may lack only an expired prefix of each key.
 */
final class RetainedRead implements JobHistory.SinkRead {
  static final Sink SINK = Sink.REORDERED;
  static final Duration RETENTION = Duration.ofSeconds(60);

  private final History history;
  private final Map<String, Long> lastSequenceByKey = new HashMap<>();

  RetainedRead(History history) {
    this.history = history;
  }

  @Override
  public void addBatch(SinkBatch batch) {
    history.recordRead(SINK, batch).forEach(this::checkEvent);
  }

  @Override
  public OptionalLong countCoveredRecords() {
    if (history.getKeys().stream().allMatch(key -> history.countExpiredRecords(key) == 0)) {
      return OptionalLong.empty();
    }
    return OptionalLong.of(
        history.getKeys().stream()
            .mapToLong(key -> lastSequenceByKey.getOrDefault(key, history.countExpiredRecords(key)))
            .sum());
  }

  private void checkEvent(StampedEvent event) {
    Long lastSequence = lastSequenceByKey.put(event.key(), event.sequence());
    if (lastSequence != null && event.sequence() != lastSequence + 1) {
      throw new Violation(
          "a reader of " + SINK + " got " + event + " after sequence " + lastSequence);
    }
    if (lastSequence == null && event.sequence() - 1 > history.countExpiredRecords(event.key())) {
      throw new Violation(SINK + " deleted the record before " + event + " within its retention");
    }
  }
}
