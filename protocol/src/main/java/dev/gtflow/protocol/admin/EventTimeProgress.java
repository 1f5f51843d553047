package dev.gtflow.protocol.admin;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * The producer that holds back the event time of a stage.
 *
 * @param completeBeforeMillis its mark less the grace period; the least long if it has none
 */
public record EventTimeProgress(String stage, String producer, long completeBeforeMillis) {
  /** Returns the slowest producer of each stage. */
  public static List<EventTimeProgress> selectSlowest(Stream<EventTimeProgress> parts) {
    Map<String, EventTimeProgress> slowest = new TreeMap<>();
    Comparator<EventTimeProgress> order =
        Comparator.comparingLong(EventTimeProgress::completeBeforeMillis)
            .thenComparing(EventTimeProgress::producer);
    parts.forEach(part -> slowest.merge(part.stage, part, BinaryOperator.minBy(order)));
    return List.copyOf(slowest.values());
  }

  @Override
  public String toString() {
    return "Stage \"%s\" waits for producer \"%s\", which %s"
        .formatted(
            stage,
            producer,
            completeBeforeMillis == Long.MIN_VALUE
                ? "has no mark yet"
                : "is complete before " + Instant.ofEpochMilli(completeBeforeMillis));
  }
}
