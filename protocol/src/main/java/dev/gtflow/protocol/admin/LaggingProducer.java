package dev.gtflow.protocol.admin;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A producer whose records for one partition have waited for seconds.
 *
 * @param lagMillis the age of its oldest unacknowledged record
 * @param backlogBytes the records that the partition has not processed
 */
public record LaggingProducer(
    String source, String producer, long lagMillis, long backlogBytes, String cause) {
  public static final long MIN_LAG_MILLIS = 2_000;
  public static final int MAX_LISTED_COUNT = 5;

  /** Returns the producers that are furthest behind, each with its worst partition. */
  public static List<LaggingProducer> selectWorst(Stream<LaggingProducer> reports) {
    Map<List<String>, LaggingProducer> worst = new LinkedHashMap<>();
    reports
        .sorted(Comparator.comparingLong(LaggingProducer::lagMillis).reversed())
        .forEachOrdered(
            report -> worst.putIfAbsent(List.of(report.source, report.producer), report));
    return worst.values().stream().limit(MAX_LISTED_COUNT).toList();
  }

  public String describeLag() {
    return "Producer \"%s\" of source %s is %.1f s and %,d bytes behind: %s"
        .formatted(producer, source, lagMillis / 1e3, backlogBytes, cause);
  }
}
