package dev.gtflow.bench.load;

import dev.gtflow.bench.check.Violations;
import dev.gtflow.client.Cursor;
import dev.gtflow.client.ReaderOptions;
import dev.gtflow.client.SinkBatch;
import dev.gtflow.client.SinkReader;
import java.time.Duration;
import java.util.function.Consumer;

/** A reader that stays attached to one sink throughout a run. */
final class SinkFollower {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);

  private final JobHandle job;
  private final String sinkName;
  private final Violations violations;
  private final SinkHistory history;
  private final Consumer<SinkBatch> batchConsumer;
  private volatile boolean isEndRequested;

  SinkFollower(
      JobHandle job, String sinkName, Violations violations, Consumer<SinkBatch> consumer) {
    this.job = job;
    this.sinkName = sinkName;
    this.violations = violations;
    history = new SinkHistory(sinkName, violations);
    batchConsumer = consumer.andThen(history::addBatch);
  }

  /** Follows the sink until {@link #requestEnd}, then reads to its end. */
  void followSink() {
    Cursor cursor;
    try (SinkReader reader = openReader(ReaderOptions.FOLLOW)) {
      while (!isEndRequested) {
        reader.poll(POLL_TIMEOUT).ifPresent(batchConsumer);
      }
      cursor = reader.getCursor();
    }
    readToEnd(ReaderOptions.TO_END.withCursor(cursor), batchConsumer);
  }

  void requestEnd() {
    isEndRequested = true;
  }

  /**
   * Reads the sink again from its start, and checks that nothing seen earlier has changed.
   *
   * @param hasAllInput false if other processes may have caused further records since then
   */
  void verifyHistory(boolean hasAllInput) {
    SinkHistory later = new SinkHistory(sinkName, violations);
    readToEnd(
        ReaderOptions.TO_END,
        hasAllInput
            ? later::addBatch
            : batch -> history.truncateBatch(batch).ifPresent(later::addBatch));
    history.checkEqualTo(later);
  }

  long getRecordCount() {
    return history.getRecordCount();
  }

  private void readToEnd(ReaderOptions options, Consumer<SinkBatch> consumer) {
    try (SinkReader reader = openReader(options)) {
      while (!reader.isAtEnd()) {
        reader.poll(POLL_TIMEOUT).ifPresent(consumer);
      }
    }
  }

  private SinkReader openReader(ReaderOptions options) {
    return job.getClient().openReader(job.getName(), sinkName, options);
  }
}
