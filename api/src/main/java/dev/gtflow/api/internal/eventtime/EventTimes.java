package dev.gtflow.api.internal.eventtime;

import java.time.Duration;
import java.time.Instant;

/** Converts times and durations, within limits that keep their sums far from overflow. */
public final class EventTimes {
  private static final Instant MIN_TIME = Instant.parse("0001-01-01T00:00:00Z");
  private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999Z");
  private static final Duration MAX_DURATION = Duration.ofDays(3_650_000);

  private EventTimes() {}

  public static boolean isInRange(Instant time) {
    return !time.isBefore(MIN_TIME) && !time.isAfter(MAX_TIME);
  }

  /** Returns the least or the greatest long for a time outside the range of event times. */
  public static long toMarkMillis(Instant time) {
    if (isInRange(time)) {
      return time.toEpochMilli();
    }
    return time.isAfter(MAX_TIME) ? Long.MAX_VALUE : Long.MIN_VALUE;
  }

  public static long toMillis(String name, Duration duration, long minimumMillis) {
    if (duration.compareTo(Duration.ofMillis(minimumMillis)) < 0
        || duration.compareTo(MAX_DURATION) > 0) {
      throw new IllegalArgumentException(
          "%s %s must be from %d ms to %d days"
              .formatted(name, duration, minimumMillis, MAX_DURATION.toDays()));
    }
    return duration.toMillis();
  }
}
