package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encodings;
import dev.gtflow.api.codec.Text;
import java.lang.invoke.MethodHandle;

/**
 * Decodes the lines of one {@link RecordFormat}. Give each operator its own; it is not thread-safe.
 */
public final class RecordDecoder<T> {
  private final Class<T> type;
  private final Codec<T> codec;
  private final boolean acceptsEncodings;
  private final Decoder decoder = new Decoder();
  private final RecordParser parser;
  private final RecordBinder binder;
  private final FieldIndex fieldIndex;
  private final MethodHandle indexReader;

  RecordDecoder(
      Class<T> type,
      Codec<T> codec,
      SourceFormat format,
      RecordBinder binder,
      MethodHandle indexReader) {
    this.indexReader = indexReader;
    this.type = type;
    this.codec = codec;
    acceptsEncodings = format.isParsedByProducers();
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
    return isEncoded(line) ? decodeEncoding(line) : parseLine(line);
  }

  private T parseLine(Text line) {
    try {
      fieldIndex.locateFields(line);
      return readIndexedRecord();
    } catch (InvalidRecordException e) {
      // The parser accepts the forms that the index does not, and names the reason for the rest.
      return type.cast(binder.createRecord(parser.parseFields(line)));
    }
  }

  /** Returns a line as its producer was given it; in hexadecimal if the producer has encoded it. */
  public Text getOriginalLine(Text line) {
    if (isEncoded(line)) {
      return Text.of(Encodings.formatBytes(line.toByteArray()));
    }
    Text unescaped = acceptsEncodings ? LineEncoder.unescapeLine(line) : line;
    return parser instanceof CsvParser ? CsvColumns.removePrefix(unescaped) : unescaped;
  }

  private boolean isEncoded(Text line) {
    return acceptsEncodings && LineEncoder.isEncoded(line);
  }

  private T decodeEncoding(Text line) {
    try {
      T record =
          codec.readRecord(
              decoder.reset(
                  line.getArray(),
                  line.getOffset() + LineEncoder.MARKER_LENGTH,
                  line.getLength() - LineEncoder.MARKER_LENGTH));
      decoder.requireEnd();
      return record;
    } catch (RuntimeException e) {
      throw new InvalidRecordException("decoding " + type.getSimpleName() + " threw " + e);
    }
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
