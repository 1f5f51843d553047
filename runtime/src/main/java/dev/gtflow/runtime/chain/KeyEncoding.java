package dev.gtflow.runtime.chain;

import dev.gtflow.api.codec.Codec;
import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Partitioner;
import dev.gtflow.api.codec.Text;

/** The bytes by which a key is stored and routed. */
final class KeyEncoding {
  private KeyEncoding() {}

  /** Returns a view that is valid until the next use of {@code keyEncoder}. */
  @SuppressWarnings("ReferenceEquality") // Only this instance is known to copy the bytes unchanged.
  static Text encodeKey(Object key, Codec<Object> keyCodec, Encoder keyEncoder) {
    if (key instanceof Text text && Codecs.TEXT == (Codec<?>) keyCodec) {
      return text;
    }
    keyEncoder.reset();
    keyCodec.writeRecord(keyEncoder, key);
    return Text.wrap(keyEncoder.getArray(), 0, keyEncoder.getLength());
  }

  static int computeRoutingHash(Text encodedKey) {
    return Partitioner.computeRoutingHash(
        encodedKey.getArray(), encodedKey.getOffset(), encodedKey.getLength());
  }
}
