package dev.gtflow.api.codec;

/** Strings, with the bytes of {@link Text}. */
record StringCodec() implements Codec<String> {
  @Override
  public Schema getSchema() {
    return Codecs.TEXT.getSchema();
  }

  @Override
  public void write(Encoder encoder, String value) {
    if (!encoder.tryWriteAscii(value, /* hasLengthPrefix= */ true)) {
      Codecs.TEXT.write(encoder, Text.of(value));
    }
  }

  @Override
  public String read(Decoder decoder) {
    return decoder.readString(decoder.readLength());
  }

  @Override
  public void writeRecord(Encoder encoder, String value) {
    if (!encoder.tryWriteAscii(value, /* hasLengthPrefix= */ false)) {
      Codecs.TEXT.writeRecord(encoder, Text.of(value));
    }
  }

  @Override
  public String readRecord(Decoder decoder) {
    return decoder.readString(decoder.getRemaining());
  }

  @Override
  public String copy(String value) {
    return value;
  }

  @Override
  public boolean hasImmutableValues() {
    return true;
  }

  @Override
  public long checkValue(String value) {
    return Utf8.findUnpairedSurrogate(value, 0) < 0
        ? Encoder.MAX_NUMBER_BYTES + 3L * value.length()
        : Codecs.TEXT.checkValue(Text.of(value));
  }
}
