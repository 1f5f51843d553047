package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.UUID;
import java.util.function.Function;

/** Parses decimals, floats, ISO 8601 times and UUIDs. */
final class ValueParser {
  /** Bounds a decimal's characters and exponent, since arithmetic on it is not linear in them. */
  private static final int MAX_DECIMAL_DIGITS = 200;

  /** The usual form of a time, in which 0 stands for any digit. */
  private static final String UTC_SECONDS = "0000-00-00T00:00:00Z";

  private static final String UTC_MILLIS = "0000-00-00T00:00:00.000Z";

  private ValueParser() {}

  static BigDecimal parseDecimal(Text text) {
    if (text.getLength() <= MAX_DECIMAL_DIGITS) {
      BigDecimal value = parseText(text, BigDecimal::new, "a decimal number");
      if (Math.abs((long) value.scale()) <= MAX_DECIMAL_DIGITS) {
        return value;
      }
    }
    throw InvalidRecordException.ofValue(text, "has more than " + MAX_DECIMAL_DIGITS + " digits");
  }

  static float parseFloat(Text text) {
    double wide = NumberParser.parseDouble(text);
    // Narrowing the double would round twice.
    float value = Float.parseFloat(text.toString());
    if (Float.isInfinite(value) != Double.isInfinite(wide) || (value == 0) != (wide == 0)) {
      throw InvalidRecordException.ofValue(text, "is outside the range of float");
    }
    return value;
  }

  static Instant parseInstant(Text text) {
    return parseText(
        text, ValueParser::convertInstant, "a time with an offset, such as 2027-01-31T23:00:00Z");
  }

  static LocalDate parseDate(Text text) {
    return parseText(text, LocalDate::parse, "a date, such as 2027-01-31");
  }

  static Duration parseDuration(Text text) {
    return parseText(text, Duration::parse, "an ISO 8601 duration, such as PT1H30M");
  }

  static UUID parseUuid(Text text) {
    UUID value = parseText(text, UUID::fromString, "a UUID");
    // UUID.fromString also takes groups of other lengths, and truncates them.
    if (!value.toString().equalsIgnoreCase(text.toString())) {
      throw InvalidRecordException.ofValue(text, "is not a UUID");
    }
    return value;
  }

  /** Spares the usual forms the field map that DateTimeFormatter builds for each value. */
  private static Instant convertInstant(String text) {
    boolean hasMillis = hasForm(text, UTC_MILLIS);
    if (!hasMillis && !hasForm(text, UTC_SECONDS)) {
      return OffsetDateTime.parse(text.replace(' ', 'T')).toInstant();
    }
    return LocalDateTime.of(
            Integer.parseInt(text, 0, 4, 10),
            Integer.parseInt(text, 5, 7, 10),
            Integer.parseInt(text, 8, 10, 10),
            Integer.parseInt(text, 11, 13, 10),
            Integer.parseInt(text, 14, 16, 10),
            Integer.parseInt(text, 17, 19, 10),
            hasMillis ? Integer.parseInt(text, 20, 23, 10) * 1_000_000 : 0)
        .toInstant(ZoneOffset.UTC);
  }

  private static boolean hasForm(String text, String form) {
    boolean matches = text.length() == form.length();
    for (int index = 0; matches && index < form.length(); index++) {
      char next = text.charAt(index);
      matches = form.charAt(index) == (next >= '0' && next <= '9' ? '0' : next);
    }
    return matches;
  }

  private static <T> T parseText(Text text, Function<String, T> parser, String expected) {
    try {
      return parser.apply(text.toString());
    } catch (DateTimeException | IllegalArgumentException e) {
      throw InvalidRecordException.ofValue(text, "is not " + expected);
    }
  }
}
