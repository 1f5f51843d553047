package dev.gtflow.bench.check;

import dev.gtflow.bench.check.OutputRecord.BillingLine;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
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

  /** A queue is used only inside the map's atomic operations, so inputs rarely wait for a lock. */
  private final Map<Object, Queue<ExpectedRecord>> queues = new ConcurrentHashMap<>();

  private final Set<OutputRecord> repeatableRecords = new LinkedHashSet<>();
  private final LongAdder expectedCount = new LongAdder();
  private long matchedCount;

  SinkChecker(Sink sink, Violations violations) {
    this.sink = sink;
    this.violations = violations;
  }

  void expectRecord(ExpectedRecord expected) {
    queues.compute(
        getQueueKey(expected.record()),
        (key, previous) -> {
          Queue<ExpectedRecord> queue = previous == null ? new ArrayDeque<>(1) : previous;
          queue.add(expected);
          return queue;
        });
    expectedCount.increment();
  }

  /** Returns the expectation that {@code actual} meets, or null for a duplicate or a violation. */
  synchronized @Nullable ExpectedRecord matchRecord(OutputRecord actual) {
    ExpectedRecord oldest = findOldest(getQueueKey(actual), actual);
    if (oldest == null || !oldest.record().equals(actual)) {
      if (!repeatableRecords.contains(actual)) {
        Object expected = oldest == null ? "no record" : oldest.record();
        violations.add(sink.getName() + ": read " + actual + ", expected " + expected);
      }
      return null;
    }
    if (sink == Sink.ALERTS
        && repeatableRecords.add(actual)
        && repeatableRecords.size() > MAX_REPEATABLE_COUNT) {
      repeatableRecords.remove(repeatableRecords.iterator().next());
    }
    matchedCount++;
    return oldest;
  }

  synchronized long getMatchedCount() {
    return matchedCount;
  }

  long findOldestTriggerNanos() {
    return queues.keySet().stream()
        .map(key -> findOldest(key, null))
        .filter(Objects::nonNull)
        .mapToLong(ExpectedRecord::triggerNanos)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  synchronized void reportMissingRecords() {
    if (!queues.isEmpty()) {
      violations.add(
          "%s: %d records are missing, such as %s"
              .formatted(
                  sink.getName(),
                  expectedCount.sum() - matchedCount,
                  queues.values().iterator().next().element()));
    }
  }

  /** Returns the head of a queue, and removes it if it expects {@code actual}. */
  private @Nullable ExpectedRecord findOldest(Object queueKey, @Nullable OutputRecord actual) {
    ExpectedRecord[] oldest = new ExpectedRecord[1];
    queues.computeIfPresent(
        queueKey,
        (key, queue) -> {
          oldest[0] = queue.element().record().equals(actual) ? queue.remove() : queue.element();
          return queue.isEmpty() ? null : queue;
        });
    return oldest[0];
  }

  private Object getQueueKey(OutputRecord record) {
    if (record instanceof BillingLine line) {
      return line.customerId() + "," + line.truckId();
    }
    return sink == Sink.ALERTS || sink == Sink.REJECTS ? record : record.truckId();
  }
}
