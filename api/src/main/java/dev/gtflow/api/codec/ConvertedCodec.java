package dev.gtflow.api.codec;

import java.util.function.Function;

/** Stores values of {@code T} with the schema and bytes of {@code S}. */
record ConvertedCodec<S, T>(
    Codec<S> storedCodec, Function<S, T> fromStored, Function<T, S> toStored) implements Codec<T> {
  @Override
  public Schema getSchema() {
    return storedCodec.getSchema();
  }

  @Override
  public void write(Encoder encoder, T value) {
    storedCodec.write(encoder, toStored.apply(value));
  }

  @Override
  public T read(Decoder decoder) {
    return fromStored.apply(storedCodec.read(decoder));
  }

  @Override
  public void writeRecord(Encoder encoder, T value) {
    storedCodec.writeRecord(encoder, toStored.apply(value));
  }

  @Override
  public T readRecord(Decoder decoder) {
    return fromStored.apply(storedCodec.readRecord(decoder));
  }

  @Override
  public T copy(T value) {
    if (value instanceof byte[] bytes) {
      @SuppressWarnings("unchecked") // T is byte[].
      T clone = (T) bytes.clone();
      return clone;
    }
    return Codec.super.copy(value);
  }

  @Override
  public long checkValue(T value) {
    return storedCodec.checkValue(toStored.apply(value));
  }
}
