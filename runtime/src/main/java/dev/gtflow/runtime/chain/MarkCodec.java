package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.internal.eventtime.Event;
import dev.gtflow.api.internal.eventtime.EventCodec;
import dev.gtflow.protocol.wire.Bytes;
import java.util.OptionalLong;

/** Reads a complete channel, whose records are events or, with an impossible time, marks. */
public record MarkCodec(EventCodec<?> events) implements Codec<Object> {
  /**
   * States that no later record of partition {@code sender} has a time before {@code timeMillis}.
   */
  record Mark(int sender, long timeMillis) {}

  /** An event that descends from an {@link Invocation#markKeyObsolete obsolete key}. */
  record RegroupedEvent(Event<?> event) {}

  private static final long MARK_TAG = Long.MIN_VALUE;

  /** In place of a mark's sender, it announces a {@link RegroupedEvent}. Since format level 3. */
  private static final int REGROUPED_TAG = -1;

  /** Returns the time of an encoded record, or empty if it is a mark. */
  public static OptionalLong readEventTime(Bytes record, boolean carriesOrigin) {
    Decoder decoder = new Decoder().reset(record.array(), record.offset(), record.length());
    if (carriesOrigin) {
      decoder.readUnsigned();
    }
    long timeMillis = decoder.readLong();
    if (timeMillis != MARK_TAG) {
      return OptionalLong.of(timeMillis);
    }
    return decoder.readInt() == REGROUPED_TAG
        ? OptionalLong.of(decoder.readLong())
        : OptionalLong.empty();
  }

  /** Makes the event that follows a {@link RegroupedEvent}. */
  static void writeRegroupedPrefix(Encoder encoder) {
    encoder.writeLong(MARK_TAG);
    encoder.writeInt(REGROUPED_TAG);
  }

  static void writeMark(Encoder encoder, Mark mark) {
    encoder.writeLong(MARK_TAG);
    encoder.writeInt(mark.sender);
    encoder.writeLong(mark.timeMillis);
  }

  @Override
  public Schema getSchema() {
    return events.getSchema();
  }

  @Override
  public void write(Encoder encoder, Object value) {
    throw new UnsupportedOperationException("a RecordWriter writes events, and writeMark marks");
  }

  @Override
  public Object read(Decoder decoder) {
    long timeMillis = decoder.readLong();
    if (timeMillis != MARK_TAG) {
      return new Event<>(timeMillis, events.valueCodec().read(decoder));
    }
    int sender = decoder.readInt();
    return sender == REGROUPED_TAG
        ? new RegroupedEvent(events.read(decoder))
        : new Mark(sender, decoder.readLong());
  }
}
