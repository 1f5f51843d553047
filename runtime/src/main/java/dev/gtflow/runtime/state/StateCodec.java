package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.guard.JobLimitError;
import dev.gtflow.runtime.state.memory.MemoryAccount;

/** A codec with the buffers that one column reuses. */
final class StateCodec<T> {
  private static final int MAX_RETAINED_BYTES = 64 << 10;

  /** A checkpoint cannot slice a value, and holds several copies of it outside the state limit. */
  private static final int STATE_LIMIT_DIVISOR = 16;

  private static final int MIN_VALUE_LIMIT_BYTES = 4 << 20;

  private final Codec<T> codec;
  private final MemoryAccount account;
  private final long valueLimitBytes;

  private final Decoder decoder;
  private Encoder encoder = new Encoder();

  StateCodec(KeyedStore store, Codec<T> codec) {
    decoder = Decoder.createForState(store.strings);
    this.codec = codec;
    account = store.account;
    valueLimitBytes =
        Math.max(
            MIN_VALUE_LIMIT_BYTES,
            Math.min(
                MemoryAccount.MAX_VALUE_BYTES,
                store.getNodeMemory().getLimitBytes() / STATE_LIMIT_DIVISOR));
  }

  Codec<T> getCodec() {
    return codec;
  }

  /** Returns a view that is valid until the next call. */
  Text encode(T value) {
    Text encoded = encodeUnchecked(value);
    if (exceedsLimit(encoded)) {
      throw createSizeError();
    }
    return encoded;
  }

  boolean exceedsLimit(Text encoded) {
    return encoded.getLength() > valueLimitBytes
        && !account.tryReserveLargeValue(encoded.getLength());
  }

  /** Like {@link #encode} without the size limit, which restored state may already exceed. */
  Text encodeUnchecked(T value) {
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

  /** The limit depends on the node, so the record must not become a dead letter. */
  JobLimitError createSizeError() {
    int valueBytes = encoder.getLength();
    encoder = new Encoder();
    return new JobLimitError(
        "a state value of %d bytes exceeds the limit of %d, and this node has no spare memory for it; store its parts in a MapState or ListState, or raise the heap size"
            .formatted(valueBytes, valueLimitBytes));
  }
}
