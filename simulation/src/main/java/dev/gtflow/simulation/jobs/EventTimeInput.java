package dev.gtflow.simulation.jobs;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.format.BinaryRecord;
import dev.gtflow.simulation.jobs.EventTimeJob.Line;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BinaryOperator;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Draws the lines of an {@link EventTimeJob}, across a change of month and of daylight saving time.
 */
public final class EventTimeInput {
  private static final Pattern MARK =
      Pattern.compile("\\{\"gateway\":\"(.*)\",\"completeBefore\":\"(.*)\"}");

  /** Exceeds a month, the longest window. */
  private static final Duration AUDIT_STEP = Duration.ofDays(40);

  /** A gateway's statement that makes its source complete before {@code completeMillis}. */
  public record Mark(String gateway, long completeMillis) {}

  private final Map<String, List<Line>> acceptedBySource =
      Map.of("stated", new ArrayList<>(), "derived", new ArrayList<>());
  private final List<Line> lateLines = new ArrayList<>();
  private final RandomGenerator random;
  private final KeyDistribution devices;
  private final Map<String, Instant> marksByGateway = new HashMap<>();
  private Instant now = Instant.parse("2027-03-27T00:00:00Z");

  public EventTimeInput(RandomGenerator random, KeyDistribution devices) {
    this.random = random;
    this.devices = devices;
  }

  public Map<String, List<Line>> getAcceptedLines() {
    return acceptedBySource;
  }

  /** Only the source "stated" gets late lines. */
  public List<Line> getLateLines(String source) {
    return source.equals("stated") ? lateLines : List.of();
  }

  public String drawDevice(RandomGenerator generator) {
    return "d" + devices.drawIndex(generator);
  }

  public List<String> drawLines(String source) {
    return drawLines(source, EventTimeJob.GATEWAYS, random.nextInt(1, 50));
  }

  /** Returns the input of a producer that alone sends the lines of {@code gateways}. */
  public LineGenerator createGenerator(String source, List<String> gateways, boolean isBinary) {
    return new LineGenerator() {
      @Override
      public byte[] encodeLine(String line) {
        return isBinary ? encodeBinaryRecord(line) : LineGenerator.super.encodeLine(line);
      }

      @Override
      public List<String> drawLines() {
        return EventTimeInput.this.drawLines(source, gateways, devices.drawLineCount(random));
      }

      @Override
      public List<String> drawProgressLines() {
        return gateways.stream()
            .map(gateway -> stateMark(source, gateway, now.minus(EventTimeJob.MAX_DISORDER)))
            .toList();
      }

      @Override
      public List<String> drawAuditLines() {
        now = now.plus(AUDIT_STEP);
        return drawProgressLines();
      }

      @Override
      public String getForbiddenLine() {
        return formatLine(new Line("superseded", "d0", now, 0));
      }
    };
  }

  /** Each gateway is an input partition, and an unknown one is an undeclared partition. */
  private static byte[] encodeBinaryRecord(String line) {
    Matcher mark = MARK.matcher(line);
    boolean isMark = mark.matches();
    int partition =
        (int)
            EventTimeJob.GATEWAYS.stream()
                .takeWhile(name -> !line.contains('"' + name + '"'))
                .count();
    return BinaryRecord.CODEC.encode(
        new BinaryRecord(
            partition,
            Optional.of(BinaryRecord.MARK_KEY).filter(key -> isMark).map(Codecs.STRING::encode),
            0,
            Optional.of(Codecs.STRING.encode(isMark ? mark.group(2) : line))));
  }

  public static Optional<Mark> parseMark(String source, String line) {
    Matcher matcher = MARK.matcher(line);
    if (!matcher.matches()) {
      return Optional.empty();
    }
    Duration gracePeriod = source.equals("stated") ? EventTimeJob.GRACE_PERIOD : Duration.ZERO;
    return Optional.of(
        new Mark(
            matcher.group(1), Instant.parse(matcher.group(2)).minus(gracePeriod).toEpochMilli()));
  }

  private List<String> drawLines(String source, List<String> gateways, int lineCount) {
    List<String> lines = new ArrayList<>();
    boolean isStated = source.equals("stated");
    for (int count = lineCount; count > 0; count--) {
      // Time and marks advance as often at every rate, so that more devices have open windows.
      boolean mayAdvance = random.nextInt(devices.getRateFactor()) == 0;
      now = now.plus(Duration.ofMinutes(mayAdvance ? 30L * random.nextInt(3) : 0));
      String gateway = gateways.get(random.nextInt(gateways.size()));
      Instant time =
          now.minus(Duration.ofHours(random.nextLong(EventTimeJob.MAX_DISORDER.toHours() + 1)));
      if (isStated && mayAdvance && random.nextInt(5) == 0) {
        lines.add(stateMark(source, gateway, time));
        continue;
      }
      Line line =
          random.nextInt(15) == 0
              ? new Line(gateway, "wrong-clock", time.plus(Duration.ofDays(4000)), 1)
              : new Line(gateway, drawDevice(random), time, random.nextInt(100));
      boolean isLate =
          isStated
              && line.time()
                  .plus(EventTimeJob.GRACE_PERIOD)
                  .isBefore(marksByGateway.getOrDefault(gateway, Instant.MIN));
      (isLate ? lateLines : getAcceptedLines(source)).add(line);
      lines.add(formatLine(line));
    }
    return lines;
  }

  /** Returns lines that make a source complete before {@link #getCompleteMillis}. */
  public List<String> completeSource(String source) {
    List<String> lines = new ArrayList<>();
    for (String gateway : EventTimeJob.GATEWAYS) {
      if (source.equals("stated")) {
        lines.add(stateMark(source, gateway, now));
        continue;
      }
      // The first two records may only complete the support for an earlier mark.
      for (int index = 0; index < 4; index++) {
        Line line = new Line(gateway, "d" + index, now, index);
        getAcceptedLines(source).add(line);
        lines.add(formatLine(line));
      }
    }
    return lines;
  }

  public long getCompleteMillis() {
    return now.minus(EventTimeJob.MAX_DISORDER).toEpochMilli();
  }

  public static List<String> listFinalMarks() {
    return EventTimeJob.GATEWAYS.stream().map(gateway -> formatMark(gateway, "infinity")).toList();
  }

  private List<Line> getAcceptedLines(String source) {
    return requireNonNull(acceptedBySource.get(source));
  }

  private String stateMark(String source, String gateway, Instant time) {
    if (source.equals("stated")) {
      marksByGateway.merge(gateway, time, BinaryOperator.maxBy(Instant::compareTo));
    }
    return formatMark(gateway, time.toString());
  }

  public static String formatMark(String gateway, String time) {
    return "{\"gateway\":\"%s\",\"completeBefore\":\"%s\"}".formatted(gateway, time);
  }

  public static String formatLine(Line line) {
    return "{\"gateway\":\"%s\",\"device\":\"%s\",\"time\":\"%s\",\"value\":%d}"
        .formatted(line.gateway(), line.device(), line.time(), line.value());
  }
}
