package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;

/**
 * A waiting event, which is compared and moved between lists without being decoded.
 *
 * @param value the field form of the event's value
 */
record EncodedEvent(long timeMillis, Text value) {
  /** Overwrites {@code encoder}, of whose content the result is a view. */
  static <T> EncodedEvent encodeEvent(Event<T> event, Codec<T> valueCodec, Encoder encoder) {
    encoder.reset();
    valueCodec.write(encoder, event.value());
    return new EncodedEvent(
        event.timeMillis(), Text.wrap(encoder.getArray(), 0, encoder.getLength()));
  }

  <T> T decodeValue(Codec<T> valueCodec) {
    return valueCodec.read(
        new Decoder().reset(value.getArray(), value.getOffset(), value.getLength()));
  }

  /** Returns a codec with the schema and the bytes of an {@link EventCodec}. */
  static <T> Codec<EncodedEvent> createCodec(Codec<T> valueCodec) {
    return new ListCodec<>(new EventCodec<>(valueCodec));
  }

  private record ListCodec<T>(EventCodec<T> events) implements Codec<EncodedEvent> {
    @Override
    public Schema getSchema() {
      return events.getSchema();
    }

    @Override
    public void write(Encoder encoder, EncodedEvent event) {
      encoder.writeLong(event.timeMillis);
      encoder.writeRaw(event.value.getArray(), event.value.getOffset(), event.value.getLength());
    }

    /** Only the value's codec can tell where a field ends. */
    @Override
    public EncodedEvent read(Decoder decoder) {
      return encodeEvent(events.read(decoder), events.valueCodec(), new Encoder());
    }

    @Override
    public EncodedEvent readRecord(Decoder decoder) {
      return new EncodedEvent(decoder.readLong(), decoder.readRaw(decoder.getRemaining()));
    }
  }
}
