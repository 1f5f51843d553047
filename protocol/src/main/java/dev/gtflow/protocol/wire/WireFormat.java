package dev.gtflow.protocol.wire;

/**
 * The binary form of a message or metadata type, derived from its declaration.
 *
 * <p>Supported are boolean, int, long, double, String, {@link Bytes}, byte[], int[], long[], enums,
 * List, Map, Optional, records of these, and sealed interfaces of such records. A component may be
 * null only if it is annotated as nullable. The form is positional: changing a record's components,
 * reordering enum constants, or adding or renaming a permitted subtype, needs a new format version.
 */
public final class WireFormat<T> {
  private final Class<T> type;
  private final ValueFormat format;

  private WireFormat(Class<T> type) {
    this.type = type;
    this.format = ValueFormats.getFormat(type);
  }

  public static <T> WireFormat<T> of(Class<T> type) {
    return new WireFormat<>(type);
  }

  public void write(WireWriter writer, T value) {
    format.write(writer, value);
  }

  public T read(WireReader reader) {
    return type.cast(format.read(reader, 0));
  }

  public Bytes encode(T value) {
    WireWriter writer = new WireWriter();
    write(writer, value);
    return writer.toBytes();
  }

  /** Decodes a value that fills {@code source}. Its {@link Bytes} components are views. */
  public T decode(Bytes source) {
    WireReader reader = new WireReader(source);
    T value = read(reader);
    if (reader.hasRemaining()) {
      throw new MalformedDataException(
          reader.getRemaining() + " bytes follow a " + type.getSimpleName());
    }
    return value;
  }
}
