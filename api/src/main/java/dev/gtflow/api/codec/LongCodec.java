package dev.gtflow.api.codec;

/** The most frequent key and state value has a class of its own, so a use is one virtual call. */
record LongCodec(Schema schema) implements Codec<Long> {
  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public void write(Encoder encoder, Long value) {
    encoder.writeLong(value);
  }

  @Override
  public Long read(Decoder decoder) {
    return decoder.readLong();
  }

  @Override
  public void writeRecord(Encoder encoder, Long value) {
    encoder.writeLong(value);
  }

  @Override
  public Long readRecord(Decoder decoder) {
    return decoder.readLong();
  }

  @Override
  public Long copy(Long value) {
    return value;
  }

  @Override
  public boolean hasImmutableValues() {
    return true;
  }

  @Override
  public long checkValue(Long value) {
    return Codecs.checkScalar(value);
  }
}
