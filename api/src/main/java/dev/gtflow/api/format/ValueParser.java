package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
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
import org.jspecify.annotations.Nullable;

/** Parses decimals, floats, ISO 8601 times and UUIDs. */
final class ValueParser {
  /** Bounds a decimal's characters and exponent, since arithmetic on it is not linear in them. */
  private static final int MAX_DECIMAL_DIGITS = 200;

  /** The usual form of a time, in which 0 stands for any digit. Its fraction is optional. */
  private static final byte[] UTC_FORM = Text.of("0000-00-00T00:00:00.000Z").toByteArray();

  private static final long DATE_FORM = Words.getWord(UTC_FORM, 0);
  private static final long MINUTE_FORM = Words.getWord(UTC_FORM, Long.BYTES);
  private static final long SECOND_FORM = Words.getWord(UTC_FORM, 2 * Long.BYTES);
  private static final int FRACTION_LENGTH = ".000".length();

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
    Instant time = findUtcTime(text);
    return time != null
        ? time
        : parseText(
            text,
            characters -> OffsetDateTime.parse(characters.replace(' ', 'T')).toInstant(),
            "a time with an offset, such as 2027-01-31T23:00:00Z");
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

  /**
   * Returns null unless {@code text} is a valid time of the usual form. This spares that form the
   * field map that DateTimeFormatter builds for each value.
   */
  static @Nullable Instant findUtcTime(Text text) {
    boolean hasFraction = text.getLength() == UTC_FORM.length;
    if (!hasFraction && text.getLength() != UTC_FORM.length - FRACTION_LENGTH) {
      return null;
    }
    byte[] array = text.getArray();
    long date = Words.getWord(array, text.getOffset()) ^ DATE_FORM;
    long minute = Words.getWord(array, text.getOffset() + Long.BYTES) ^ MINUTE_FORM;
    long lastWord = Words.getWord(array, text.getOffset() + text.getLength() - Long.BYTES);
    // Without a fraction, the upper half of the last word is ":00Z".
    long second = hasFraction ? lastWord ^ SECOND_FORM : (lastWord >>> 32) ^ 0x5A30303AL;
    if (!hasDigits(date, 0x00FFFF00FFFFFFFFL)
        || !hasDigits(minute, 0xFFFF00FFFF00FFFFL)
        || !hasDigits(second, 0x00FFFFFF00FFFF00L)) {
      return null;
    }
    try {
      LocalDateTime time =
          LocalDateTime.of(
              100 * getPair(date, 0) + getPair(date, 2),
              getPair(date, 5),
              getPair(minute, 0),
              getPair(minute, 3),
              getPair(minute, 6),
              getPair(second, 1));
      long millis = 10L * getPair(second, 4) + ((second >>> 48) & 0xFF);
      return Instant.ofEpochSecond(time.toEpochSecond(ZoneOffset.UTC), millis * 1_000_000);
    } catch (DateTimeException e) {
      return null;
    }
  }

  /** Returns whether the bytes under {@code digitMask} are at most 9, and the others are 0. */
  private static boolean hasDigits(long word, long digitMask) {
    return ((word & ~digitMask) | PlainNumbers.markNonDigits(word)) == 0;
  }

  /** Returns the number of the two digits from byte {@code index} on. */
  private static int getPair(long digits, int index) {
    int pair = (int) (digits >>> (index * Byte.SIZE));
    return 10 * (pair & 0xFF) + ((pair >>> Byte.SIZE) & 0xFF);
  }

  private static <T> T parseText(Text text, Function<String, T> parser, String expected) {
    try {
      return parser.apply(text.toString());
    } catch (DateTimeException | IllegalArgumentException e) {
      throw InvalidRecordException.ofValue(text, "is not " + expected);
    }
  }
}
