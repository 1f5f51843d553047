package dev.gtflow.connectors.iceberg;

import dev.gtflow.api.codec.Text;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.types.Type;
import org.jspecify.annotations.Nullable;

/** Converts times to the microseconds of Iceberg's timestamps. */
final class Times {
  /** Stands for a missing time, and for one outside the years 1 to 9999. */
  static final long NONE = Long.MIN_VALUE;

  static final Instant MIN_INSTANT = Instant.parse("0001-01-01T00:00:00Z");
  static final Instant MAX_INSTANT = Instant.parse("9999-12-31T23:59:59.999999Z");
  static final long MICROS_PER_HOUR = 3_600_000_000L;
  static final long MICROS_PER_DAY = 24 * MICROS_PER_HOUR;

  private static final long MIN_MILLIS = MIN_INSTANT.toEpochMilli();
  private static final long MAX_MILLIS = MAX_INSTANT.toEpochMilli();
  private static final int MAX_DIGIT_COUNT = 18;
  private static final Pattern ISO_DATE_PREFIX = Pattern.compile("\\d{4}-\\d\\d-\\d\\d");

  private Times() {}

  static long convertMillis(long millis) {
    return millis < MIN_MILLIS || millis > MAX_MILLIS ? NONE : millis * 1000;
  }

  static long convertInstant(Instant time) {
    return time.isBefore(MIN_INSTANT) || time.isAfter(MAX_INSTANT)
        ? NONE
        : time.getEpochSecond() * 1_000_000 + time.getNano() / 1000;
  }

  static Instant toInstant(long micros) {
    return Instant.ofEpochSecond(micros / 1_000_000, micros % 1_000_000 * 1000);
  }

  /** Converts the value of a column of timestamps, dates, or milliseconds since the Unix epoch. */
  static long convertColumn(Type type, @Nullable Object value) {
    if (!(value instanceof Number number)) {
      return NONE;
    }
    return switch (type.typeId()) {
      case TIMESTAMP -> number.longValue();
      case DATE -> number.longValue() * MICROS_PER_DAY;
      default -> convertMillis(number.longValue());
    };
  }

  static boolean isTimeColumn(Type type) {
    return Set.of(Type.TypeID.TIMESTAMP, Type.TypeID.DATE, Type.TypeID.LONG)
        .contains(type.typeId());
  }

  /**
   * Parses milliseconds since the Unix epoch, an ISO 8601 time with an offset, or a date in UTC.
   */
  static long parseTime(Text text) {
    int length = text.getLength();
    long millis = 0;
    int index = 0;
    for (; index < length; index++) {
      int digit = text.getByte(index) - '0';
      if (digit < 0 || digit > 9) {
        return parseIsoTime(text.toString());
      }
      millis = millis * 10 + digit;
    }
    return length == 0 || length > MAX_DIGIT_COUNT ? NONE : convertMillis(millis);
  }

  private static long parseIsoTime(String text) {
    Matcher date = ISO_DATE_PREFIX.matcher(text);
    if (!date.lookingAt()) {
      return NONE;
    }
    try {
      return convertInstant(
          date.end() == text.length()
              ? LocalDate.parse(text).atStartOfDay(ZoneOffset.UTC).toInstant()
              : OffsetDateTime.parse(text.replace(' ', 'T')).toInstant());
    } catch (DateTimeException e) {
      return NONE;
    }
  }
}
