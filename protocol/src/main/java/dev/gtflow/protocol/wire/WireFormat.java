package dev.gtflow.protocol.wire;

/**
 * The binary form of a message or metadata type, derived from its declaration.
 *
 * <p>Supported are boolean, int, long, double, String, {@link Bytes}, byte[], int[], long[], enums,
 * List, Map, Optional, records of these, and sealed interfaces of such records. A component may be
 * null only if it is annotated as nullable.
 *
 * <p>A subtype is identified by its {@link Tag}, and a component or enum constant by its position.
 * Subtypes may be added, constants appended, and components added with {@link Since}. {@code
 * FormatDescriptionTest} refuses any other change to a released type.
 */
public final class WireFormat<T> {
  private final Class<T> type;
  private final ValueFormat format;

  private WireFormat(Class<T> type) {
    this.type = type;
    this.format = ValueFormats.forLevel(FormatLevel.BASE).getFormat(type);
  }

  public static <T> WireFormat<T> of(Class<T> type) {
    return new WireFormat<>(type);
  }

  public void write(WireWriter writer, T value) {
    format.write(writer, value);
  }

  /** Omits the components that the {@link FormatLevel} {@code level} lacks. */
  public void write(WireWriter writer, T value, int level) {
    (level == FormatLevel.BASE ? format : ValueFormats.forLevel(level).getFormat(type))
        .write(writer, value);
  }

  /**
   * Writes a record's components from {@code startIndex} up to {@code endIndex}, or to the last.
   * Consecutive ranges together give the result of {@link #write(WireWriter, Object, int)}.
   */
  public static void writeComponents(
      WireWriter writer, Object record, int level, int startIndex, int endIndex) {
    ((RecordFormat) ValueFormats.forLevel(level).getFormat(record.getClass()))
        .writeComponents(writer, record, startIndex, endIndex);
  }

  public T read(WireReader reader) {
    return read(reader, FormatLevel.BASE);
  }

  /** Reads a value that was written at the {@link FormatLevel} {@code level}. */
  public T read(WireReader reader, int level) {
    return type.cast(ValueFormats.forLevel(level).getFormat(type).read(reader, 0));
  }

  public Bytes encode(T value) {
    return encode(value, FormatLevel.BASE);
  }

  public Bytes encode(T value, int level) {
    WireWriter writer = new WireWriter();
    write(writer, value, level);
    return writer.toBytes();
  }

  /** Decodes a value that fills {@code source}. Its {@link Bytes} components are views. */
  public T decode(Bytes source) {
    return decode(source, FormatLevel.BASE);
  }

  /** Decodes a value that was written at the {@link FormatLevel} {@code level}. */
  public T decode(Bytes source, int level) {
    WireReader reader = new WireReader(source);
    T value = read(reader, level);
    if (reader.hasRemaining()) {
      throw new MalformedDataException(
          reader.getRemaining() + " bytes follow a " + type.getSimpleName());
    }
    return value;
  }
}
