package dev.gtflow.bench.check;

import dev.gtflow.bench.check.OutputRecord.BillingLine;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Matches one sink's records against those expected. It holds only outstanding records, in one
 * queue for each set of records whose order is specified. Thread-safe.
 */
final class SinkChecker {
  /** A duplicate of an older alert is a violation. This covers 25 minutes of the peak load. */
  private static final int MAX_REPEATABLE_COUNT = 1_000_000;

  private final Sink sink;
  private final Violations violations;
  private final Map<Object, Queue<ExpectedRecord>> queues = new HashMap<>();
  private final Set<OutputRecord> repeatableRecords = new LinkedHashSet<>();
  private long expectedCount;
  private long matchedCount;

  SinkChecker(Sink sink, Violations violations) {
    this.sink = sink;
    this.violations = violations;
  }

  synchronized void expectRecord(ExpectedRecord expected) {
    queues
        .computeIfAbsent(getQueueKey(expected.record()), key -> new ArrayDeque<>(1))
        .add(expected);
    expectedCount++;
  }

  /** Returns the expectation that {@code actual} meets, or null for a duplicate or a violation. */
  synchronized @Nullable ExpectedRecord matchRecord(OutputRecord actual) {
    Object key = getQueueKey(actual);
    Queue<ExpectedRecord> queue = queues.get(key);
    if (queue == null || !queue.element().record().equals(actual)) {
      if (!repeatableRecords.contains(actual)) {
        Object expected = queue == null ? "no record" : queue.element().record();
        violations.add(sink.getName() + ": read " + actual + ", expected " + expected);
      }
      return null;
    }
    if (queue.size() == 1) {
      queues.remove(key);
    }
    if (sink == Sink.ALERTS
        && repeatableRecords.add(actual)
        && repeatableRecords.size() > MAX_REPEATABLE_COUNT) {
      repeatableRecords.remove(repeatableRecords.iterator().next());
    }
    matchedCount++;
    return queue.remove();
  }

  synchronized long getMatchedCount() {
    return matchedCount;
  }

  synchronized long findOldestTriggerNanos() {
    return queues.values().stream()
        .mapToLong(queue -> queue.element().triggerNanos())
        .min()
        .orElse(Long.MAX_VALUE);
  }

  synchronized void reportMissingRecords() {
    if (!queues.isEmpty()) {
      violations.add(
          "%s: %d records are missing, such as %s"
              .formatted(
                  sink.getName(),
                  expectedCount - matchedCount,
                  queues.values().iterator().next().element()));
    }
  }

  private Object getQueueKey(OutputRecord record) {
    if (record instanceof BillingLine line) {
      return line.customerId() + "," + line.truckId();
    }
    return sink == Sink.ALERTS || sink == Sink.REJECTS ? record : record.truckId();
  }
}
