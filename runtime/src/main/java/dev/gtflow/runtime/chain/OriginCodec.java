package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.plan.OrderOrigins;

/** Reads the records of a channel that carries their {@link OrderOrigins origin}. */
record OriginCodec(Codec<Object> codec, Invocation invocation) implements Codec<Object> {
  @Override
  public Schema getSchema() {
    return codec.getSchema();
  }

  @Override
  public void write(Encoder encoder, Object value) {
    throw new UnsupportedOperationException("a RecordWriter writes the origin");
  }

  @Override
  public Object read(Decoder decoder) {
    invocation.origin = (int) decoder.readUnsigned();
    return codec.readRecord(decoder);
  }
}
