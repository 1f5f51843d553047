package dev.gtflow.api.codec;

/** Byte sequences as views: length-prefixed as a field, bare as a record. */
record TextCodec(Schema schema) implements Codec<Text> {
  @Override
  public Schema getSchema() {
    return schema;
  }

  @Override
  public void write(Encoder encoder, Text value) {
    encoder.writeUnsigned(value.getLength());
    writeRecord(encoder, value);
  }

  @Override
  public Text read(Decoder decoder) {
    return decoder.readRaw(decoder.readLength());
  }

  @Override
  public void writeRecord(Encoder encoder, Text value) {
    encoder.writeRaw(value.getArray(), value.getOffset(), value.getLength());
  }

  @Override
  public Text readRecord(Decoder decoder) {
    return decoder.readRaw(decoder.getRemaining());
  }

  @Override
  public Text copy(Text value) {
    return value;
  }

  @Override
  public boolean hasImmutableValues() {
    return true;
  }

  @Override
  public long checkValue(Text value) {
    return (long) Encoder.MAX_NUMBER_BYTES + value.getLength();
  }
}
