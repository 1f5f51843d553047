package dev.gtflow.runtime.chain;

import static dev.gtflow.protocol.wire.RecordCursor.MAX_RECORD_BYTES;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Encoder;
import java.util.function.ToIntFunction;

/** Encodes the records that leave a chain, and chooses their partition. */
final class RecordWriter implements CheckedEmitter {

  private final Codec<Object> codec;
  private final ChainOutput output;
  private final ToIntFunction<Object> router;
  private final Encoder encoder = new Encoder();

  RecordWriter(Codec<Object> codec, ChainOutput output, ToIntFunction<Object> router) {
    this.codec = codec;
    this.output = output;
    this.router = router;
  }

  @Override
  public void emit(Object record) {
    int partition = encodeAndRoute(record);
    output.write(partition, encoder.getArray(), 0, encoder.getLength());
  }

  @Override
  public void checkRecord(Object record) {
    encodeAndRoute(record);
  }

  private int encodeAndRoute(Object record) {
    encodeRecord(codec, record, encoder);
    return router.applyAsInt(record);
  }

  /** Returns a consumer that writes nothing, but refuses the records that a writer would. */
  static CheckedEmitter createCheck(Codec<Object> codec) {
    Encoder encoder = new Encoder();
    return new CheckedEmitter() {
      @Override
      public void emit(Object record) {}

      @Override
      public void checkRecord(Object record) {
        encodeRecord(codec, record, encoder);
      }
    };
  }

  private static void encodeRecord(Codec<Object> codec, Object record, Encoder encoder) {
    encoder.reset();
    codec.writeRecord(encoder, record);
    if (encoder.getLength() > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "an emitted record has "
              + encoder.getLength()
              + " bytes; the limit is "
              + MAX_RECORD_BYTES);
    }
  }
}
