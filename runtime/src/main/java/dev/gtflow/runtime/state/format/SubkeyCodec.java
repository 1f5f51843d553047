package dev.gtflow.runtime.state.format;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Schema;
import dev.gtflow.api.codec.Text;
import dev.gtflow.api.codec.Words;
import dev.gtflow.runtime.collection.Subkeys;
import java.util.List;

/** Converts between a subkey and its two parts: a position, and an encoded id. */
public final class SubkeyCodec {
  private static final int RETAINED_SUBKEY_BYTES = 256;

  /**
   * Such an id is stored without its leading zero bytes, instead of as a varint. Hashes then have
   * one length of eight bytes, so merges copy their records in spans.
   */
  private final boolean hasIntegerIds;

  private final Decoder idDecoder = new Decoder();
  private final byte[] subkeyBuffer = new byte[RETAINED_SUBKEY_BYTES];

  /** {@code idKinds} are those of the id's parts. */
  public SubkeyCodec(List<Schema.Kind> idKinds) {
    hasIntegerIds =
        idKinds.equals(List.of(Schema.Kind.LONG)) || idKinds.equals(List.of(Schema.Kind.INT));
  }

  /** Returns a view that is valid until the next call. */
  public Text createSubkey(long position, Text id) {
    if (hasIntegerIds) {
      return createIntegerSubkey(
          position, idDecoder.reset(id.getArray(), id.getOffset(), id.getLength()).readUnsigned());
    }
    int length = Long.BYTES + id.getLength();
    byte[] subkey = length <= subkeyBuffer.length ? subkeyBuffer : new byte[length];
    Subkeys.setPosition(subkey, 0, position);
    System.arraycopy(id.getArray(), id.getOffset(), subkey, Long.BYTES, id.getLength());
    return Text.wrap(subkey, 0, length);
  }

  /** Equals {@link #createSubkey(long, Text)} with the encoding of {@code Codecs.LONG}. */
  public Text createSubkey(long position, long id) {
    return createIntegerSubkey(position, (id << 1) ^ (id >> (Long.SIZE - 1)));
  }

  private Text createIntegerSubkey(long position, long varint) {
    int zeroCount = Long.numberOfLeadingZeros(varint) / Byte.SIZE;
    Subkeys.setPosition(subkeyBuffer, 0, position);
    Words.setWord(subkeyBuffer, Long.BYTES, Long.reverseBytes(varint << (Byte.SIZE * zeroCount)));
    return Text.wrap(subkeyBuffer, 0, 2 * Long.BYTES - zeroCount);
  }

  /** Appends the encoded id of {@code subkey}, and returns a view of all that was encoded. */
  public Text appendId(Text subkey, Encoder encoder) {
    int start = subkey.getOffset() + Long.BYTES;
    int length = subkey.getLength() - Long.BYTES;
    if (hasIntegerIds) {
      long number = 0;
      for (int index = start; index < start + length; index++) {
        number = number << Byte.SIZE | Byte.toUnsignedInt(subkey.getArray()[index]);
      }
      encoder.writeUnsigned(number);
    } else {
      encoder.writeRaw(subkey.getArray(), start, length);
    }
    return Text.wrap(encoder.getArray(), 0, encoder.getLength());
  }
}
