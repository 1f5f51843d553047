package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;

/** A codec with the buffers that one column reuses. */
final class StateCodec<T> {
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private final Codec<T> codec;

  private final Decoder decoder;
  private Encoder encoder = new Encoder();

  StateCodec(KeyedStore store, Codec<T> codec) {
    decoder = Decoder.createForState(store.strings);
    this.codec = codec;
  }

  Codec<T> getCodec() {
    return codec;
  }

  /** Returns a view that is valid until the next call. */
  Text encode(T value) {
    if (encoder.getArray().length > Math.max(MAX_RETAINED_BYTES, 4L * encoder.getLength())) {
      encoder = new Encoder();
    }
    encoder.reset();
    codec.writeRecord(encoder, value);
    return Text.wrap(encoder.getArray(), 0, encoder.getLength());
  }

  /** Returns a value that does not refer to {@code stored}, which columns overwrite in place. */
  T decode(Text stored) {
    return codec.readRecord(
        decoder.reset(stored.getArray(), stored.getOffset(), stored.getLength()));
  }
}
