package dev.gtflow.runtime.monitor;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.admin.LaggingProducer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The few producers of one task that have recently reported the longest lags. Thread-safe. */
public final class ProducerLags {
  /** Exceeds the longest interval between a waiting producer's probes. */
  private static final long REPORT_LIFETIME_NANOS = SECONDS.toNanos(6);

  private static final int SATURATED_PERMILLE = 700;
  private static final long SLOW_COMMIT_MILLIS = 1_000;

  private record ProducerKey(String sourceName, String producerId) {}

  private record Report(long lagMillis, long backlogBytes, long expiryNanos) {}

  private final Map<ProducerKey, Report> reports = new LinkedHashMap<>();

  static String explainLag(
      boolean isRelay, Optional<String> stallCause, int busyPermille, long commitLagMillis) {
    if (stallCause.isPresent()) {
      return "its task is stalled";
    }
    if (busyPermille >= SATURATED_PERMILLE) {
      return "its task is saturated";
    }
    if (commitLagMillis >= SLOW_COMMIT_MILLIS) {
      return "its task's checkpoints are slow";
    }
    // A relay task measures only how long it has held a request's records.
    return isRelay
        ? "it waits for a stalled or slow task of the source"
        : "the producer or its network link is slow";
  }

  public synchronized void recordLag(
      String sourceName, String producerId, long lagMillis, long backlogBytes, long nowNanos) {
    reports.put(
        new ProducerKey(sourceName, producerId),
        new Report(lagMillis, backlogBytes, nowNanos + REPORT_LIFETIME_NANOS));
    removeOutdatedReports(nowNanos);
    if (reports.size() > LaggingProducer.MAX_LISTED_COUNT) {
      reports
          .values()
          .remove(Collections.min(reports.values(), Comparator.comparingLong(Report::lagMillis)));
    }
  }

  synchronized List<LaggingProducer> listProducers(long nowNanos, String cause) {
    removeOutdatedReports(nowNanos);
    List<LaggingProducer> producers = new ArrayList<>();
    reports.forEach(
        (key, report) ->
            producers.add(
                new LaggingProducer(
                    key.sourceName(),
                    key.producerId(),
                    report.lagMillis(),
                    report.backlogBytes(),
                    cause)));
    return producers;
  }

  private void removeOutdatedReports(long nowNanos) {
    reports
        .values()
        .removeIf(
            report ->
                report.lagMillis() < LaggingProducer.MIN_LAG_MILLIS
                    || report.expiryNanos() <= nowNanos);
  }
}
