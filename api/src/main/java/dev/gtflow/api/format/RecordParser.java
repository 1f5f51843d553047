package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Text;
import java.util.Optional;

/**
 * Parses the lines of a {@link SourceFormat}. Producers and tasks use the same parser, so they
 * agree on each line's key and validity. Thread-safe.
 */
public abstract sealed class RecordParser permits JsonParser, CsvParser {
  private static final Text EMPTY_KEY = Text.of("");

  RecordParser() {}

  /** Returns the reason why {@code line} does not have the format's syntax and types, if any. */
  final Optional<String> findError(Text line) {
    try {
      parseFields(line);
      return Optional.empty();
    } catch (InvalidRecordException e) {
      return Optional.of(e.getMessage());
    }
  }

  /**
   * Returns a text or integer field in its codec's record form. The key of an invalid line is
   * arbitrary, but depends only on the line.
   */
  public final Text extractKey(Text line, int fieldIndex) {
    try {
      return encodeKey(parseField(line, fieldIndex));
    } catch (InvalidRecordException e) {
      return EMPTY_KEY;
    }
  }

  static Text encodeKey(Object value) {
    if (value instanceof Text text) {
      return text;
    }
    // An int has the encoding of the equal long.
    byte[] key = Codecs.LONG.encode(((Number) value).longValue());
    return Text.wrap(key, 0, key.length);
  }

  /**
   * Returns each field's value without the job's classes: text as {@link Text}, an enum as its
   * ordinal, and a record as an array like this one.
   */
  abstract Object[] parseFields(Text line);

  abstract FieldIndex createFieldIndex();

  /** Returns one element of {@link #parseFields}, and need not validate the others. */
  abstract Object parseField(Text line, int fieldIndex);
}
