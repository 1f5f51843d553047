package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.time.Instant;
import java.util.Optional;

/**
 * A JSON line by which a producer states its progress, such as {@code
 * {"gateway":"g1","completeBefore":"2027-02-01T00:00:00Z"}}.
 *
 * @param completeBefore a time, or {@code infinity} if the producer will send no more records
 */
record MarkLine(String completeBefore) {
  private static final RecordParser PARSER =
      RecordFormat.ofJson(MarkLine.class).getSourceFormat().createParser();

  /** Returns the time of a valid mark, which is {@link Instant#MAX} for {@code infinity}. */
  static Optional<Instant> findTime(Text line) {
    try {
      Text time = (Text) PARSER.parseFields(line)[0];
      return Optional.of(
          time.toString().equalsIgnoreCase("infinity")
              ? Instant.MAX
              : ValueParser.parseInstant(time));
    } catch (InvalidRecordException e) {
      return Optional.empty();
    }
  }
}
