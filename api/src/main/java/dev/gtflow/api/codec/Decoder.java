package dev.gtflow.api.codec;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A reusable read cursor over a range of a byte array. */
public final class Decoder {
  private static final byte[] EMPTY = {};

  private byte[] array = EMPTY;
  private int position;
  private int limit;

  /** Present in a decoder of state. */
  private @Nullable StringFactory stateStrings;

  /**
   * Returns a long-lived decoder for ranges that change later. Its {@link Text} values are copies.
   */
  public static Decoder createForState(StringFactory strings) {
    Decoder decoder = new Decoder();
    decoder.stateStrings = strings;
    return decoder;
  }

  /** Moves to a new range. Decoded {@link Text} values are views, so it must not change later. */
  public Decoder reset(byte[] source, int offset, int length) {
    Objects.checkFromIndexSize(offset, length, source.length);
    // Consecutive records share an array; skipping the store avoids the GC write barrier.
    if (array != source) {
      array = source;
    }
    position = offset;
    limit = offset + length;
    return this;
  }

  public int getRemaining() {
    return limit - position;
  }

  /** Throws if bytes follow the record that was read, which means that it has another schema. */
  public void requireEnd() {
    if (position != limit) {
      throw new CodecException(getRemaining() + " bytes follow the value");
    }
  }

  public boolean readBoolean() {
    byte value = array[consumeBytes(1)];
    if ((value & ~1) != 0) {
      throw new CodecException("boolean has the value " + value + ", but must be 0 or 1");
    }
    return value != 0;
  }

  int readOrdinal(String enumName, int constantCount) {
    long ordinal = readUnsigned();
    if (ordinal < 0 || ordinal >= constantCount) {
      throw new CodecException(enumName + " has no ordinal " + ordinal);
    }
    return (int) ordinal;
  }

  public int readInt() {
    long value = readLong();
    if (value != (int) value) {
      throw new CodecException("value " + value + " is outside the range of int");
    }
    return (int) value;
  }

  public long readLong() {
    long zigzag = readUnsigned();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads an unsigned varint. */
  public long readUnsigned() {
    // One load covers up to 56 bits, since a loop would mispredict the length.
    long word = position <= array.length - Long.BYTES ? Words.getWord(array, position) : -1;
    // Where this branch is predicted, the next value's position does not wait for the load.
    if ((word & 0x80) == 0) {
      consumeBytes(1);
      return word & 0x7F;
    }
    long lastBytes = ~word & Words.HIGH_BITS;
    if (lastBytes == 0) {
      return readUnsignedByBytes();
    }
    consumeBytes((Long.numberOfTrailingZeros(lastBytes) >>> 3) + 1);
    long groups = word & (lastBytes ^ (lastBytes - 1));
    long quarters = (groups & 0x007F007F007F007FL) | ((groups >>> 1) & 0x3F803F803F803F80L);
    long halves = (quarters & 0x00003FFF00003FFFL) | ((quarters >>> 2) & 0x0FFFC0000FFFC000L);
    return (halves & 0x0FFFFFFFL) | ((halves >>> 32) << 28);
  }

  private long readUnsignedByBytes() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      byte next = array[consumeBytes(1)];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new CodecException("varint is longer than 10 bytes");
  }

  /** Reads a length or an element count, which cannot exceed the number of remaining bytes. */
  public int readLength() {
    long length = readUnsigned();
    if (length < 0 || length > getRemaining()) {
      throw createTruncationException(length);
    }
    return (int) length;
  }

  public double readDouble() {
    return Double.longBitsToDouble(Words.getWord(array, consumeBytes(Long.BYTES)));
  }

  /** Returns a view of the next {@code length} bytes. */
  public Text readRaw(int length) {
    Text view = Text.wrap(array, consumeBytes(length), length);
    return stateStrings != null ? Text.wrap(view.toByteArray(), 0, length) : view;
  }

  String readString(int length) {
    int start = consumeBytes(length);
    return stateStrings == null
        ? Utf8.decode(array, start, length)
        : stateStrings.decodeString(array, start, length);
  }

  private int consumeBytes(int byteCount) {
    int start = position;
    if (byteCount > limit - start) {
      throw createTruncationException(byteCount);
    }
    position = start + byteCount;
    return start;
  }

  private CodecException createTruncationException(long byteCount) {
    return new CodecException(
        "value needs "
            + Long.toUnsignedString(byteCount)
            + " bytes, but "
            + getRemaining()
            + " remain");
  }
}
