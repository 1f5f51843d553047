package dev.gtflow.client;

import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Locale;
import java.util.Optional;

/**
 * The position to which a reader group is reset.
 *
 * @param time precedes every record committed from then on; empty for the oldest stored records
 */
public record GroupStart(Optional<Instant> time) {
  public static final GroupStart OLDEST = new GroupStart(Optional.empty());

  /** After all records that are committed now. */
  public static final GroupStart END = ofTime(Instant.parse("9999-01-01T00:00:00Z"));

  public static GroupStart ofTime(Instant time) {
    return new GroupStart(Optional.of(time));
  }

  /** Parses "start", "end" or an ISO-8601 time, or throws {@link IllegalArgumentException}. */
  public static GroupStart parse(String text) {
    try {
      return switch (text.toLowerCase(Locale.ROOT)) {
        case "start" -> OLDEST;
        case "end" -> END;
        default -> ofTime(Instant.parse(text));
      };
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          "must be start, end or a time such as 2027-01-31T00:00:00Z, got \"" + text + "\"", e);
    }
  }
}
