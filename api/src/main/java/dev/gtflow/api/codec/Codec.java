package dev.gtflow.api.codec;

/**
 * Converts values to and from bytes. Codecs are stateless and thread-safe; {@link Codecs} has the
 * standard ones. The bytes must have the layout that {@link #getSchema} describes.
 *
 * <p>A value has two forms. The <em>field</em> form is self-delimiting. The <em>record</em> form is
 * used for records and keys, whose length is stored elsewhere; there, text and byte arrays omit
 * their length prefix.
 */
public interface Codec<T> {
  Schema getSchema();

  /** Appends the field form. */
  void write(Encoder encoder, T value);

  /** Reads the field form. */
  T read(Decoder decoder);

  /** Appends the record form. */
  default void writeRecord(Encoder encoder, T value) {
    write(encoder, value);
  }

  /** Reads the record form, which extends to the end of {@code decoder}. */
  default T readRecord(Decoder decoder) {
    return read(decoder);
  }

  /** Returns the record form in a new array. */
  default byte[] encode(T value) {
    Encoder encoder = new Encoder();
    writeRecord(encoder, value);
    return encoder.toByteArray();
  }

  /**
   * Throws if {@link #write} would, and otherwise returns an upper bound of the encoded size. Fused
   * stages call this instead of encoding. Override it if there is a cheaper way than encoding.
   */
  default long checkValue(T value) {
    Encoder encoder = new Encoder();
    write(encoder, value);
    return encoder.getLength();
  }

  /** Decodes the record form. {@link Text} values in the result are views of {@code array}. */
  default T decode(byte[] array, int offset, int length) {
    Decoder decoder = new Decoder().reset(array, offset, length);
    T value = readRecord(decoder);
    decoder.requireEnd();
    return value;
  }

  /**
   * Returns an equal value that shares nothing mutable with {@code value}. Fused stages exchange
   * such copies. Override it for a mutable class that has a cheaper way than encoding.
   */
  default T copy(T value) {
    if (ImmutableClasses.isImmutable(value)) {
      return value;
    }
    byte[] bytes = encode(value);
    return decode(bytes, 0, bytes.length);
  }

  /** Returns whether no value can change after its creation, so that none needs a {@link #copy}. */
  default boolean hasImmutableValues() {
    return false;
  }
}
