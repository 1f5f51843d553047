package dev.gtflow.api.internal.plan;

import static java.util.Objects.requireNonNull;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.internal.graph.Stage;

/** Encodes the input of a source that reads a sink. Each result is valid until the next call. */
public final class SourceEncoder {
  private final StageCode code;
  private final Codec<Object> recordCodec;
  private final boolean hasBareValues;
  private final Encoder encoder = new Encoder();

  public SourceEncoder(Stage source, StageCode code) {
    this.code = code;
    recordCodec = Codecs.normalize(code.outputCodecs().get(0));
    hasBareValues = source.getValueSchema().isByteSequence();
  }

  /** Within an event, text and bytes have a length, which they lack as a whole record. */
  public Text encodeEvent(long timeMillis, byte[] value, int offset, int length) {
    encoder.reset();
    encoder.writeLong(timeMillis);
    if (hasBareValues) {
      encoder.writeUnsigned(length);
    }
    encoder.writeRaw(value, offset, length);
    return Text.wrap(encoder.getArray(), 0, encoder.getLength());
  }

  /** Runs the job's codec and key selector on a record of a keyed source. */
  public Text encodeKey(byte[] record, int offset, int length) {
    Object key = code.keySelectors().get(0).apply(recordCodec.decode(record, offset, length));
    encoder.reset();
    requireNonNull(code.keyCodec()).writeRecord(encoder, key);
    return Text.wrap(encoder.getArray(), 0, encoder.getLength());
  }
}
