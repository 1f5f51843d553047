package dev.gtflow.api.format;

import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A {@link RecordFormat} without the job's classes, as it is stored and sent to producers.
 *
 * @param delimiter for CSV, the ASCII character between fields
 * @param hasHeader for CSV, whether each file or HTTP body begins with a header row
 * @param isParsedByProducers see {@link RecordFormat#withProducerParsing}
 */
public record SourceFormat(
    Syntax syntax,
    int delimiter,
    boolean hasHeader,
    boolean isParsedByProducers,
    List<FieldSpec> fields,
    boolean hasMarks) {
  /** How a record is written. */
  public enum Syntax {
    JSON,
    CSV
  }

  public SourceFormat {
    fields = List.copyOf(fields);
  }

  public SourceFormat(
      Syntax syntax,
      int delimiter,
      boolean hasHeader,
      boolean isParsedByProducers,
      List<FieldSpec> fields) {
    this(syntax, delimiter, hasHeader, isParsedByProducers, fields, false);
  }

  /** Returns the format of a source that is complete by event time. Only JSON can express marks. */
  public SourceFormat withMarks() {
    return new SourceFormat(
        syntax, delimiter, hasHeader, isParsedByProducers, fields, syntax == Syntax.JSON);
  }

  /**
   * Returns the time that a line states, if it is a mark. Ask only about lines that are no record.
   */
  public Optional<Instant> findMark(Text line) {
    return hasMarks ? MarkLine.findTime(line, fields) : Optional.empty();
  }

  /** Returns this format with the rule for each sealed interface of the record's {@code schema}. */
  public SourceFormat markUnions(Schema schema) {
    return new SourceFormat(
        syntax,
        delimiter,
        hasHeader,
        isParsedByProducers,
        FieldSpec.markUnions(fields, schema),
        hasMarks);
  }

  public RecordParser createParser() {
    return syntax == Syntax.JSON ? new JsonParser(fields) : new CsvParser(this);
  }

  /**
   * Returns whether a line has only whitespace and delimiters, so that dropping it loses nothing.
   */
  public boolean isBlankLine(Text line) {
    Text row = syntax == Syntax.CSV ? CsvColumns.removePrefix(line) : line;
    return IntStream.range(0, row.getLength())
        .map(row::getByte)
        .allMatch(
            next -> " \t\r\n".indexOf(next) >= 0 || (syntax == Syntax.CSV && next == delimiter));
  }

  /** Returns what running producers and queued lines depend on, so an upgrade must not change. */
  public String describeLayout() {
    String layout =
        syntax == Syntax.JSON
            ? "JSON"
            : "CSV %s a header, with delimiter '%c' and columns %s"
                .formatted(hasHeader ? "with" : "without", delimiter, listFieldNames());
    return isParsedByProducers ? layout + " that producers parse into " + fields : layout;
  }

  List<String> listFieldNames() {
    return fields.stream().map(FieldSpec::name).toList();
  }
}
