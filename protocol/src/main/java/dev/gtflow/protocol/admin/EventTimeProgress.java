package dev.gtflow.protocol.admin;

import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The producer that holds back the event time of a stage.
 *
 * @param completeBeforeMillis its mark less the grace period; the least long if it has none
 * @param windows the earliest that wait for it, one for each stage
 */
public record EventTimeProgress(
    String stage, String producer, long completeBeforeMillis, List<OpenWindow> windows) {
  /** A window that closes once the producers are complete before {@code requiredMillis}. */
  public record OpenWindow(String stage, long endMillis, long requiredMillis) {
    @Override
    public String toString() {
      return "; the window of stage \"%s\" that ends at %s needs %s"
          .formatted(stage, Instant.ofEpochMilli(endMillis), Instant.ofEpochMilli(requiredMillis));
    }
  }

  public EventTimeProgress(String stage, String producer, long completeBeforeMillis) {
    this(stage, producer, completeBeforeMillis, List.of());
  }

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
    return "Stage \"%s\" waits for producer \"%s\", which %s%s"
        .formatted(
            stage,
            producer,
            completeBeforeMillis == Long.MIN_VALUE
                ? "has no mark yet"
                : "is complete before " + Instant.ofEpochMilli(completeBeforeMillis),
            windows.stream().map(OpenWindow::toString).collect(Collectors.joining()));
  }
}
