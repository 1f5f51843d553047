package dev.gtflow.api.format;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import java.lang.invoke.MethodHandle;
import java.lang.reflect.RecordComponent;
import java.util.Map;
import java.util.function.Function;

/**
 * How lines of JSON or CSV become Java records. Members and columns have the names of the record's
 * components, or their {@link FieldName}. Only an Optional component may be absent. Immutable.
 */
public final class RecordFormat<T extends Record> {
  private static final Map<Class<?>, Codec<?>> KEY_CODECS =
      Map.of(
          String.class, Codecs.STRING,
          Text.class, Codecs.TEXT,
          long.class, Codecs.LONG,
          Long.class, Codecs.LONG,
          int.class, Codecs.INT,
          Integer.class, Codecs.INT);

  private final Class<T> type;
  private final Codec<T> codec;
  private final RecordBinder binder;
  private final SourceFormat sourceFormat;
  private final MethodHandle indexReader;

  private RecordFormat(Class<T> type, SourceFormat.Syntax syntax, int delimiter) {
    this.type = type;
    codec = Codecs.ofRecord(type);
    binder = new RecordBinder(type);
    sourceFormat =
        new SourceFormat(
            syntax,
            delimiter,
            syntax == SourceFormat.Syntax.CSV,
            /* isParsedByProducers= */ false,
            FieldSpec.describeFields(type, codec.getSchema()));
    indexReader = binder.createIndexReader(sourceFormat.fields());
  }

  private RecordFormat(
      RecordFormat<T> base, int delimiter, boolean hasHeader, boolean isParsedByProducers) {
    type = base.type;
    codec = base.codec;
    binder = base.binder;
    indexReader = base.indexReader;
    sourceFormat =
        new SourceFormat(
            base.sourceFormat.syntax(),
            delimiter,
            hasHeader,
            isParsedByProducers,
            base.sourceFormat.fields());
  }

  /** Returns the format of one JSON object for each line, with members in any order. */
  public static <T extends Record> RecordFormat<T> ofJson(Class<T> type) {
    return new RecordFormat<>(type, SourceFormat.Syntax.JSON, 0);
  }

  /** Returns RFC 4180 CSV with commas, whose header row names the columns in any order. */
  public static <T extends Record> RecordFormat<T> ofCsv(Class<T> type) {
    RecordFormat<T> format = new RecordFormat<>(type, SourceFormat.Syntax.CSV, ',');
    for (FieldSpec field : format.sourceFormat.fields()) {
      if (!field.unwrapOptional().children().isEmpty()) {
        throw new IllegalArgumentException(
            "field \"%s\" of %s is nested, which CSV cannot express; flatten it or use JSON"
                .formatted(field.name(), type.getSimpleName()));
      }
    }
    return format;
  }

  /** Returns this CSV format with another delimiter, such as a semicolon or a tab. */
  public RecordFormat<T> withDelimiter(char delimiter) {
    if (delimiter > Byte.MAX_VALUE || "\"\r\n".indexOf(delimiter) >= 0) {
      throw new IllegalArgumentException(
          "delimiter U+%04X must be ASCII, and neither a quote, CR nor LF"
              .formatted((int) delimiter));
    }
    return deriveCsvFormat(delimiter, sourceFormat.hasHeader());
  }

  /** Returns this CSV format without a header: the columns are the components, in their order. */
  public RecordFormat<T> withoutHeader() {
    return deriveCsvFormat(sourceFormat.delimiter(), /* hasHeader= */ false);
  }

  /**
   * Lets {@code send} and the Java client parse valid lines, and send their binary encoding. That
   * saves about 40% of the cluster's CPU time on JSON (journal/typed-sources.md). It is off by
   * default because no upgrade can then change the record, and the job never sees a valid line's
   * text. Use it for a busy source with a stable record.
   */
  public RecordFormat<T> withProducerParsing() {
    if (codec.getSchema().containsKind(Schema.Kind.UNION)) {
      throw new IllegalArgumentException(
          "producers cannot parse "
              + type.getSimpleName()
              + ", because it contains a sealed interface");
    }
    return new RecordFormat<>(
        this, sourceFormat.delimiter(), sourceFormat.hasHeader(), /* isParsedByProducers= */ true);
  }

  public RecordDecoder<T> createDecoder() {
    return new RecordDecoder<>(type, codec, sourceFormat, binder, indexReader);
  }

  public Codec<T> getCodec() {
    return codec;
  }

  public SourceFormat getSourceFormat() {
    return sourceFormat;
  }

  /**
   * Returns the index of the field that is a source's key.
   *
   * @throws IllegalArgumentException unless it exists and producers can encode it as {@code
   *     keyCodec} does
   */
  public int getKeyFieldIndex(String fieldName, Codec<?> keyCodec) {
    int index = sourceFormat.listFieldNames().indexOf(fieldName);
    if (index < 0) {
      throw new IllegalArgumentException(
          "key field \"%s\" is none of the fields of %s: %s"
              .formatted(fieldName, type.getSimpleName(), sourceFormat.listFieldNames()));
    }
    Class<?> fieldType = type.getRecordComponents()[index].getType();
    if (!keyCodec.equals(KEY_CODECS.get(fieldType))
        || type.getRecordComponents()[index].isAnnotationPresent(Decimal.class)) {
      throw new IllegalArgumentException(
          "key field \"%s\" has type %s; it must be a String, Text, long or int without @Decimal, and the Key must have the matching one of Codecs.STRING, TEXT, LONG and INT"
              .formatted(fieldName, fieldType.getSimpleName()));
    }
    return index;
  }

  /** Returns a function that reads a record's key field. */
  @SuppressWarnings("unchecked") // getKeyFieldIndex has matched the component's type with K.
  public <K> Function<T, K> createKeySelector(String fieldName, Codec<K> keyCodec) {
    RecordComponent component = type.getRecordComponents()[getKeyFieldIndex(fieldName, keyCodec)];
    return (Function<T, K>) (Function<?, ?>) RecordBinder.createAccessor(component);
  }

  private RecordFormat<T> deriveCsvFormat(int delimiter, boolean hasHeader) {
    if (sourceFormat.syntax() != SourceFormat.Syntax.CSV) {
      throw new IllegalArgumentException("only a CSV format has a delimiter and a header");
    }
    return new RecordFormat<>(this, delimiter, hasHeader, sourceFormat.isParsedByProducers());
  }
}
