package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;

/**
 * Decodes the lines of one {@link RecordFormat}. Give each operator its own; it is not thread-safe.
 */
public final class RecordDecoder<T> {
  private final Class<T> type;
  private final RecordParser parser;
  private final RecordBinder binder;

  RecordDecoder(Class<T> type, SourceFormat format, RecordBinder binder) {
    this.type = type;
    this.binder = binder;
    parser = format.createParser();
  }

  /**
   * Returns the record of a line. Its {@link Text} components may be views of the line.
   *
   * @throws InvalidRecordException if the line is malformed, a value does not fit its component, or
   *     the record's constructor throws
   */
  public T decodeLine(Text line) {
    return type.cast(binder.createRecord(parser.parseFields(line)));
  }

  /** Returns a line as its producer was given it, without what that added for the decoder. */
  public Text getOriginalLine(Text line) {
    return parser instanceof CsvParser ? CsvColumns.removePrefix(line) : line;
  }
}
