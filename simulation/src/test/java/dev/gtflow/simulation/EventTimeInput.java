package dev.gtflow.simulation;

import dev.gtflow.simulation.EventTimeJob.Line;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;

/**
 * Draws the lines of an {@link EventTimeJob}, across a change of month and of daylight saving time.
 */
final class EventTimeInput {
  final Map<String, List<Line>> acceptedBySource =
      Map.of("stated", new ArrayList<>(), "derived", new ArrayList<>());
  final List<Line> lateLines = new ArrayList<>();

  private final RandomGenerator random;
  private final Map<String, Instant> marksByGateway = new HashMap<>();
  private Instant now = Instant.parse("2027-03-27T00:00:00Z");

  EventTimeInput(RandomGenerator random) {
    this.random = random;
  }

  List<String> drawLines(String source) {
    List<String> lines = new ArrayList<>();
    boolean isStated = source.equals("stated");
    for (int count = random.nextInt(1, 50); count > 0; count--) {
      now = now.plus(Duration.ofMinutes(30L * random.nextInt(3)));
      String gateway = EventTimeJob.GATEWAYS.get(random.nextInt(EventTimeJob.GATEWAYS.size()));
      Instant time =
          now.minus(Duration.ofHours(random.nextLong(EventTimeJob.MAX_DISORDER.toHours() + 1)));
      if (isStated && random.nextInt(5) == 0) {
        lines.add(stateMark(gateway, time));
        continue;
      }
      Line line =
          random.nextInt(15) == 0
              ? new Line(gateway, "wrong-clock", time.plus(Duration.ofDays(4000)), 1)
              : new Line(gateway, "d" + random.nextInt(5), time, random.nextInt(100));
      boolean isLate =
          isStated
              && line.time()
                  .plus(EventTimeJob.GRACE_PERIOD)
                  .isBefore(marksByGateway.getOrDefault(gateway, Instant.MIN));
      (isLate ? lateLines : acceptedBySource.get(source)).add(line);
      lines.add(formatLine(line));
    }
    return lines;
  }

  /** Returns lines that make a source complete before {@link #getCompleteMillis}. */
  List<String> completeSource(String source) {
    List<String> lines = new ArrayList<>();
    for (String gateway : EventTimeJob.GATEWAYS) {
      if (source.equals("stated")) {
        lines.add(stateMark(gateway, now));
        continue;
      }
      // The first two records may only complete the support for an earlier mark.
      for (int index = 0; index < 4; index++) {
        Line line = new Line(gateway, "d" + index, now, index);
        acceptedBySource.get(source).add(line);
        lines.add(formatLine(line));
      }
    }
    return lines;
  }

  long getCompleteMillis() {
    return now.minus(EventTimeJob.MAX_DISORDER).toEpochMilli();
  }

  static List<String> listFinalMarks() {
    return EventTimeJob.GATEWAYS.stream().map(gateway -> formatMark(gateway, "infinity")).toList();
  }

  private String stateMark(String gateway, Instant time) {
    marksByGateway.merge(gateway, time, BinaryOperator.maxBy(Instant::compareTo));
    return formatMark(gateway, time.toString());
  }

  static String formatMark(String gateway, String time) {
    return "{\"gateway\":\"%s\",\"completeBefore\":\"%s\"}".formatted(gateway, time);
  }

  static String formatLine(Line line) {
    return "{\"gateway\":\"%s\",\"device\":\"%s\",\"time\":\"%s\",\"value\":%d}"
        .formatted(line.gateway(), line.device(), line.time(), line.value());
  }
}
