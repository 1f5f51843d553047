package dev.gtflow.api.internal.eventtime;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import java.util.List;

/** Writes an event's time and then its value. */
public record EventCodec<T>(Codec<T> valueCodec) implements Codec<Event<T>> {
  private static final int MAX_TIME_BYTES = 10;

  @Override
  public Schema getSchema() {
    Schema value = valueCodec.getSchema();
    return new Schema(
        Schema.Kind.RECORD,
        "Event<" + value.name() + ">",
        List.of(
            new Schema.Field("timeMillis", Codecs.LONG.getSchema()),
            new Schema.Field("value", value)),
        List.of());
  }

  @Override
  public void write(Encoder encoder, Event<T> event) {
    encoder.writeLong(event.timeMillis());
    valueCodec.write(encoder, event.value());
  }

  @Override
  public Event<T> read(Decoder decoder) {
    return new Event<>(decoder.readLong(), valueCodec.read(decoder));
  }

  @Override
  public long checkValue(Event<T> event) {
    return MAX_TIME_BYTES + valueCodec.checkValue(event.value());
  }

  @Override
  public Event<T> copy(Event<T> event) {
    return new Event<>(event.timeMillis(), valueCodec.copy(event.value()));
  }

  @Override
  public boolean hasImmutableValues() {
    return valueCodec.hasImmutableValues();
  }
}
