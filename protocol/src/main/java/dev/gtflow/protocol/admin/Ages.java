package dev.gtflow.protocol.admin;

import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** The text form of a retention, such as {@code 30d}. */
public final class Ages {
  private static final String SUFFIXES = "ydhms";

  /** A year is rounded up, so that {@code 1y} also covers a leap year. */
  private static final List<Duration> UNITS =
      List.of(
          Duration.ofDays(366),
          Duration.ofDays(1),
          Duration.ofHours(1),
          Duration.ofMinutes(1),
          Duration.ofSeconds(1));

  private Ages() {}

  /** Returns empty unless {@code text} is a positive number followed by s, m, h, d or y. */
  public static Optional<Duration> parseAge(String text) {
    if (!text.matches("[1-9][0-9]{0,8}[smhd]|[1-9][0-9]{0,3}y")) {
      return Optional.empty();
    }
    int suffixIndex = text.length() - 1;
    Duration unit = UNITS.get(SUFFIXES.indexOf(text.charAt(suffixIndex)));
    return Optional.of(unit.multipliedBy(Long.parseLong(text.substring(0, suffixIndex))));
  }

  public static String formatAge(Duration age) {
    return UNITS.stream()
        .filter(unit -> age.toMillis() % unit.toMillis() == 0)
        .findFirst()
        .map(unit -> Long.toString(age.dividedBy(unit)) + SUFFIXES.charAt(UNITS.indexOf(unit)))
        .orElse(age.toMillis() + " ms");
  }
}
