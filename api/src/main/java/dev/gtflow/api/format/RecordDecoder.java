package dev.gtflow.api.format;

import dev.gtflow.api.codec.Text;
import java.lang.invoke.MethodHandle;

/**
 * Decodes the lines of one {@link RecordFormat}. Give each operator its own; it is not thread-safe.
 */
public final class RecordDecoder<T> {
  private final Class<T> type;
  private final RecordParser parser;
  private final RecordBinder binder;
  private final FieldIndex fieldIndex;
  private final MethodHandle indexReader;

  RecordDecoder(Class<T> type, SourceFormat format, RecordBinder binder, MethodHandle indexReader) {
    this.indexReader = indexReader;
    this.type = type;
    this.binder = binder;
    parser = format.createParser();
    fieldIndex = parser.createFieldIndex();
  }

  /**
   * Returns the record of a line. Its {@link Text} components may be views of the line.
   *
   * @throws InvalidRecordException if the line is malformed, a value does not fit its component, or
   *     the record's constructor throws
   */
  public T decodeLine(Text line) {
    try {
      fieldIndex.locateFields(line);
      return readIndexedRecord();
    } catch (InvalidRecordException e) {
      // The parser accepts the forms that the index does not, and names the reason for the rest.
      return type.cast(binder.createRecord(parser.parseFields(line)));
    }
  }

  /** Returns a line as its producer was given it, without what that added for the decoder. */
  public Text getOriginalLine(Text line) {
    return parser instanceof CsvParser ? CsvColumns.removePrefix(line) : line;
  }

  private T readIndexedRecord() {
    try {
      return type.cast((Object) indexReader.invokeExact(fieldIndex));
    } catch (Error e) {
      throw e;
    } catch (Throwable e) {
      throw FieldIndex.createFallback();
    }
  }
}
