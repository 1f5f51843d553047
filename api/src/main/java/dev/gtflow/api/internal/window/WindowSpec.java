package dev.gtflow.api.internal.window;

import java.time.Duration;
import java.time.ZoneId;

/**
 * How a stage divides time into windows. An accumulator cannot be divided among other windows, so
 * an upgrade compares these.
 *
 * @param sizeMillis the size of a fixed window, the gap of a session, or the part of a join's
 *     interval before a record; otherwise 0
 * @param hopMillis the distance between the starts of fixed windows, or the part of a join's
 *     interval after a record; otherwise 0
 * @param zoneId the time zone of days and months; otherwise empty
 */
public record WindowSpec(Kind kind, long sizeMillis, long hopMillis, String zoneId) {
  /** Selects the components that apply. */
  public enum Kind {
    FIXED,
    SESSIONS,
    DAYS,
    MONTHS,
    INTERVAL
  }

  public static WindowSpec ofFixed(long sizeMillis, long hopMillis) {
    return new WindowSpec(Kind.FIXED, sizeMillis, hopMillis, "");
  }

  public static WindowSpec ofSessions(long gapMillis) {
    return new WindowSpec(Kind.SESSIONS, gapMillis, 0, "");
  }

  public static WindowSpec ofInterval(long beforeMillis, long afterMillis) {
    return new WindowSpec(Kind.INTERVAL, beforeMillis, afterMillis, "");
  }

  public static WindowSpec ofCalendar(Kind kind, ZoneId zone) {
    return new WindowSpec(kind, 0, 0, zone.normalized().getId());
  }

  /** Returns by how much the stage's results and marks are earlier than the time it has reached. */
  public long getOutputDelayMillis() {
    return kind == Kind.INTERVAL ? hopMillis : 0;
  }

  /** Returns whether both give every record the same windows. A zone may have several names. */
  public boolean isEquivalent(WindowSpec other) {
    return equals(other)
        || (kind == other.kind
            && !zoneId.isEmpty()
            && ZoneId.of(zoneId).getRules().equals(ZoneId.of(other.zoneId).getRules()));
  }

  @Override
  public String toString() {
    Duration size = Duration.ofMillis(sizeMillis);
    return switch (kind) {
      case FIXED -> "windows of %s every %s".formatted(size, Duration.ofMillis(hopMillis));
      case SESSIONS -> "sessions with a gap of " + size;
      case DAYS -> "days in " + zoneId;
      case MONTHS -> "months in " + zoneId;
      case INTERVAL ->
          "an interval from %s before to %s after".formatted(size, Duration.ofMillis(hopMillis));
    };
  }
}
