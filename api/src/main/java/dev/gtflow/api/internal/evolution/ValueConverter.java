package dev.gtflow.api.internal.evolution;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;

/** Reads a value's field form in one schema, and writes it in another. */
public interface ValueConverter {
  void convertValue(Decoder source, Encoder target);

  default byte[] convertRecord(byte[] array, int offset, int length) {
    Encoder target = new Encoder();
    Decoder source = new Decoder().reset(array, offset, length);
    convertValue(source, target);
    source.requireEnd();
    return target.toByteArray();
  }
}
