package dev.gtflow.api.codec;

import java.util.stream.Stream;

/** Gives a custom codec of text or bytes the record form that its schema describes: no length. */
record NormalizedCodec<T>(Codec<T> fieldCodec) implements Codec<T> {
  static boolean isNeeded(Codec<?> codec) {
    if (!codec.getSchema().isByteSequence()) {
      return false;
    }
    if (codec instanceof ConvertedCodec<?, ?> converted) {
      return isNeeded(converted.storedCodec());
    }
    return INHERITS_RECORD_FORM.get(codec.getClass());
  }

  private static final ClassValue<Boolean> INHERITS_RECORD_FORM =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> codecClass) {
          return Stream.of(codecClass.getMethods())
              .anyMatch(
                  method ->
                      method.getName().equals("writeRecord")
                          && method.getDeclaringClass() == Codec.class);
        }
      };

  @Override
  public Schema getSchema() {
    return fieldCodec.getSchema();
  }

  @Override
  public void write(Encoder encoder, T value) {
    fieldCodec.write(encoder, value);
  }

  @Override
  public T read(Decoder decoder) {
    return fieldCodec.read(decoder);
  }

  @Override
  public void writeRecord(Encoder encoder, T value) {
    byte[] field = fieldCodec.encode(value);
    Codecs.TEXT.writeRecord(encoder, Codecs.TEXT.read(new Decoder().reset(field, 0, field.length)));
  }

  @Override
  public T readRecord(Decoder decoder) {
    Encoder field = new Encoder();
    Codecs.TEXT.write(field, Codecs.TEXT.readRecord(decoder));
    return fieldCodec.decode(field.getArray(), 0, field.getLength());
  }
}
