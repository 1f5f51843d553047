package dev.gtflow.bench.check;

import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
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
  private final Map<Object, ExpectationQueue> queues = new ConcurrentHashMap<>();

  private final Set<OutputRecord> repeatableRecords = new LinkedHashSet<>();
  private final LongAdder expectedCount = new LongAdder();
  private long matchedCount;

  SinkChecker(Sink sink, Violations violations) {
    this.sink = sink;
    this.violations = violations;
  }

  void expectRecord(ExpectedRecord expected) {
    long[] fields = expected.record().listValueFields();
    queues.compute(
        expected.record().computeOrderKey(),
        (key, previous) -> {
          ExpectationQueue queue =
              previous == null ? new ExpectationQueue(fields.length) : previous;
          queue.addEntry(expected.triggerNanos(), fields);
          return queue;
        });
    expectedCount.increment();
  }

  /** Returns the expectation that {@code actual} meets, or null for a duplicate or a violation. */
  synchronized @Nullable ExpectedRecord matchRecord(OutputRecord actual) {
    Object key = actual.computeOrderKey();
    ExpectedRecord match = applyToQueue(key, queue -> pollMatch(queue, actual));
    if (match == null) {
      if (!repeatableRecords.contains(actual)) {
        String expected =
            Objects.requireNonNullElse(
                applyToQueue(key, ExpectationQueue::describeHead), "no record");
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
    return match;
  }

  synchronized long getMatchedCount() {
    return matchedCount;
  }

  long findOldestTriggerNanos() {
    return queues.keySet().stream()
        .map(key -> applyToQueue(key, ExpectationQueue::getHeadTriggerNanos))
        .filter(Objects::nonNull)
        .mapToLong(Long::longValue)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  synchronized void reportMissingRecords() {
    if (!queues.isEmpty()) {
      Map.Entry<Object, ExpectationQueue> example = queues.entrySet().iterator().next();
      violations.add(
          "%s: %d records are missing, such as that of %s with %s"
              .formatted(
                  sink.getName(),
                  expectedCount.sum() - matchedCount,
                  example.getKey(),
                  example.getValue().describeHead()));
    }
  }

  private static @Nullable ExpectedRecord pollMatch(ExpectationQueue queue, OutputRecord actual) {
    long triggerNanos = queue.getHeadTriggerNanos();
    return queue.tryRemoveHead(actual.listValueFields())
        ? new ExpectedRecord(actual, triggerNanos)
        : null;
  }

  /** Runs {@code action} atomically on the queue of {@code key}, or returns null without one. */
  private <T> @Nullable T applyToQueue(Object key, Function<ExpectationQueue, @Nullable T> action) {
    AtomicReference<@Nullable T> result = new AtomicReference<>();
    queues.computeIfPresent(
        key,
        (unused, queue) -> {
          result.setPlain(action.apply(queue));
          return queue.isEmpty() ? null : queue;
        });
    return result.getPlain();
  }
}
