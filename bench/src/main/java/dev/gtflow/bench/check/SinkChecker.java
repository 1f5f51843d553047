package dev.gtflow.bench.check;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Matches one sink's records against those expected. It holds only outstanding records, in one
 * queue for each set of records whose order is specified. Thread-safe.
 */
final class SinkChecker {
  /** A duplicate of an older alert is a violation. This covers 25 minutes of the peak load. */
  private static final int MAX_REPEATABLE_COUNT = 1_000_000;

  private static final int PREFETCH_RECORD_COUNT = 64;

  private final Sink sink;
  private final Violations violations;

  /** A queue is used only inside the map's atomic operations, so inputs rarely wait for a lock. */
  private final Map<Object, ExpectationQueue> queues = new ConcurrentHashMap<>();

  private final Set<OutputRecord> repeatableRecords = new LinkedHashSet<>();
  private final LongAdder expectedCount = new LongAdder();
  private long matchedCount;

  @SuppressWarnings("UnusedVariable") // Keeps the prefetching loads from removal.
  private long loadedBits;

  SinkChecker(Sink sink, Violations violations) {
    this.sink = sink;
    this.violations = violations;
  }

  void expectRecords(List<ExpectedRecord> records) {
    visitKeys(
        records,
        expected -> expected.record().computeOrderKey(),
        /* isTail= */ true,
        this::expectRecord);
    expectedCount.add(records.size());
  }

  /** Returns the expectations that {@code records} meet, omitting duplicates and violations. */
  synchronized List<ExpectedRecord> matchRecords(List<OutputRecord> records) {
    List<ExpectedRecord> matches = new ArrayList<>(records.size());
    visitKeys(
        records,
        OutputRecord::computeOrderKey,
        /* isTail= */ false,
        (key, actual) -> matchRecord(key, actual, matches));
    matchedCount += matches.size();
    return matches;
  }

  /** Prefetches queues in groups, since the map's locks would serialize the cache misses. */
  private <T> void visitKeys(
      List<T> records,
      Function<T, Object> keySelector,
      boolean isTail,
      BiConsumer<Object, T> visitor) {
    Object[] keys = new Object[Math.min(records.size(), PREFETCH_RECORD_COUNT)];
    @Nullable ExpectationQueue[] found = new ExpectationQueue[keys.length];
    for (int start = 0; start < records.size(); start += keys.length) {
      int count = Math.min(keys.length, records.size() - start);
      long bits = 0;
      for (int index = 0; index < count; index++) {
        keys[index] = keySelector.apply(records.get(start + index));
        bits += keys[index].hashCode();
      }
      for (int index = 0; index < count; index++) {
        found[index] = queues.get(keys[index]);
      }
      for (int index = 0; index < count; index++) {
        ExpectationQueue queue = found[index];
        bits += queue == null ? 0 : queue.loadEntry(isTail);
      }
      loadedBits = bits;
      for (int index = 0; index < count; index++) {
        visitor.accept(keys[index], records.get(start + index));
      }
    }
  }

  private void expectRecord(Object orderKey, ExpectedRecord expected) {
    long[] fields = expected.record().listValueFields();
    queues.compute(
        orderKey,
        (key, previous) -> {
          ExpectationQueue queue =
              previous == null ? new ExpectationQueue(fields.length) : previous;
          queue.addEntry(expected.triggerNanos(), fields);
          return queue;
        });
  }

  private void matchRecord(Object key, OutputRecord actual, List<ExpectedRecord> matches) {
    ExpectedRecord match = applyToQueue(key, queue -> pollMatch(queue, actual));
    if (match == null) {
      if (!repeatableRecords.contains(actual)) {
        String expected =
            Objects.requireNonNullElse(
                applyToQueue(key, ExpectationQueue::describeHead), "no record");
        violations.add(sink.getName() + ": read " + actual + ", expected " + expected);
      }
      return;
    }
    if (sink == Sink.ALERTS) {
      permitRepeats(actual);
    }
    matches.add(match);
  }

  /** Makes {@code record} the newest of those that may be read any number of times. */
  synchronized void permitRepeats(OutputRecord record) {
    repeatableRecords.remove(record);
    repeatableRecords.add(record);
    if (repeatableRecords.size() > MAX_REPEATABLE_COUNT) {
      repeatableRecords.remove(repeatableRecords.iterator().next());
    }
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
