package dev.gtflow.cli;

import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.TreeMap;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** How long sinks keep their records. */
final class RetentionOptions {
  @Option(
      names = "--retention",
      paramLabel = "SINK=AGE",
      description = "Deletes the sink's records at this age, such as 90s, 15m, 12h or 30d.")
  private Map<String, Duration> agesBySink = new TreeMap<>();

  /** Parses a positive number followed by s, m, h or d. */
  static Duration parseAge(String text) {
    if (!text.matches("[1-9][0-9]{0,8}[smhd]")) {
      throw new CommandLine.TypeConversionException(
          "\"" + text + "\" is not an age such as 90s, 15m, 12h or 30d");
    }
    int unitIndex = text.length() - 1;
    ChronoUnit unit =
        switch (text.charAt(unitIndex)) {
          case 's' -> ChronoUnit.SECONDS;
          case 'm' -> ChronoUnit.MINUTES;
          case 'h' -> ChronoUnit.HOURS;
          default -> ChronoUnit.DAYS;
        };
    return Duration.of(Long.parseLong(text.substring(0, unitIndex)), unit);
  }

  Map<String, Long> getRetentionMillis() {
    Map<String, Long> retentionMillis = new TreeMap<>();
    agesBySink.forEach((sink, age) -> retentionMillis.put(sink, age.toMillis()));
    return retentionMillis;
  }
}
