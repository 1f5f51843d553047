package dev.gtflow.runtime.chain;

import static dev.gtflow.protocol.wire.RecordCursor.MAX_RECORD_BYTES;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import java.util.function.BooleanSupplier;
import java.util.function.IntSupplier;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Encodes the records that leave a chain, and chooses their partition.
 *
 * <p>Each codec class gets a copy of this class, so it must have no lambdas or nested classes.
 */
final class RecordWriter implements CheckedEmitter {

  private final Codec<Object> codec;

  /** Whether a record is its own encoding, so that it needs no copy in {@link #encoder}. */
  private final boolean isText;

  private final ChainOutput output;
  private final ToIntFunction<Object> router;

  /** Null unless the output carries the origin of each record. It runs before the router. */
  private final @Nullable IntSupplier originGetter;

  /** Null unless the output tells which events have an obsolete key. */
  private final @Nullable BooleanSupplier isRegrouped;

  private final Encoder encoder = new Encoder();

  RecordWriter(
      Codec<Object> codec,
      ChainOutput output,
      ToIntFunction<Object> router,
      @Nullable IntSupplier originGetter,
      @Nullable BooleanSupplier isRegrouped) {
    this.isRegrouped = isRegrouped;
    this.originGetter = originGetter;
    this.codec = codec;
    isText = originGetter == null && ((Codec<?>) codec).equals(Codecs.TEXT);
    this.output = output;
    this.router = router;
  }

  @Override
  public void emit(Object record) {
    if (isText && record instanceof Text text) {
      checkSize(text.getLength());
      output.write(router.applyAsInt(text), text.getArray(), text.getOffset(), text.getLength());
      return;
    }
    int partition = encodeAndRoute(record);
    output.write(partition, encoder.getArray(), 0, encoder.getLength());
  }

  @Override
  public void checkRecord(Object record) {
    encodeAndRoute(record);
  }

  private int encodeAndRoute(Object record) {
    encoder.reset();
    if (originGetter != null) {
      encoder.writeUnsigned(Integer.toUnsignedLong(originGetter.getAsInt()));
    }
    if (isRegrouped != null && isRegrouped.getAsBoolean()) {
      MarkCodec.writeRegroupedPrefix(encoder);
    }
    int recordOffset = encoder.getLength();
    codec.writeRecord(encoder, record);
    checkSize(encoder.getLength() - recordOffset);
    return router.applyAsInt(record);
  }

  static void checkSize(int byteCount) {
    if (byteCount > MAX_RECORD_BYTES) {
      throw new IllegalArgumentException(
          "an emitted record has " + byteCount + " bytes; the limit is " + MAX_RECORD_BYTES);
    }
  }
}
