package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * A JSON line by which a producer states its progress, such as {@code
 * {"gateway":"g1","completeBefore":"2027-02-01T00:00:00Z"}}.
 *
 * @param completeBefore a time, or {@code infinity} if the producer will send no more records
 */
record MarkLine(String completeBefore) {
  private static final String TIME_MEMBER = "completeBefore";
  private static final RecordParser PARSER =
      RecordFormat.ofJson(MarkLine.class).getSourceFormat().createParser();

  /** Returns the time of a valid mark, which is {@link Instant#MAX} for {@code infinity}. */
  static Optional<Instant> findTime(Text line, List<FieldSpec> recordFields) {
    try {
      Text time = (Text) PARSER.parseFields(line)[0];
      // Any field of the record besides the producer's shows that the line is an invalid record.
      if (countRecordMembers(line, recordFields) != 1) {
        return Optional.empty();
      }
      return Optional.of(parseTime(time));
    } catch (InvalidRecordException e) {
      return Optional.empty();
    }
  }

  static Instant parseTime(Text time) {
    return time.toString().equalsIgnoreCase("infinity")
        ? Instant.MAX
        : ValueParser.parseInstant(time);
  }

  private static int countRecordMembers(Text line, List<FieldSpec> recordFields) {
    int count = 0;
    JsonScanner scanner = new JsonScanner(line);
    for (boolean hasNext = scanner.beginObject(); hasNext; hasNext = scanner.advanceMember()) {
      String name = scanner.readName().toString();
      // A serializer of one class for records and marks writes the other fields as null.
      if (scanner.tryConsumeNull()) {
        continue;
      }
      if (!name.equals(TIME_MEMBER)
          && recordFields.stream().anyMatch(field -> field.name().equalsIgnoreCase(name))) {
        count++;
      }
      scanner.skipValue();
    }
    return count;
  }
}
