package dev.gtflow.protocol.wire;

/** Reads what {@link WireWriter} wrote. Invalid input throws {@link MalformedDataException}. */
public final class WireReader {
  private final byte[] buffer;
  private final int end;
  private int position;

  public WireReader(Bytes source) {
    buffer = source.array();
    position = source.offset();
    end = source.end();
  }

  public int getRemaining() {
    return end - position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Returns a value from 0 to 255. */
  public int readByte() {
    return buffer[advance(1)] & 0xFF;
  }

  public boolean readBoolean() {
    return readByte() != 0;
  }

  public int readFixedInt() {
    return (int) WireWriter.INT.get(buffer, advance(Integer.BYTES));
  }

  public long readFixedLong() {
    return (long) WireWriter.LONG.get(buffer, advance(Long.BYTES));
  }

  public long readVarLong() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int next = readByte();
      value |= (long) (next & 0x7F) << shift;
      if (next < 0x80) {
        return value;
      }
    }
    throw new MalformedDataException("varint is longer than 10 bytes");
  }

  /** Returns a non-negative value. */
  public int readVarInt() {
    long value = readVarLong();
    if (value < 0 || value > Integer.MAX_VALUE) {
      throw new MalformedDataException("varint " + value + " is outside 0 to 2^31 - 1");
    }
    return (int) value;
  }

  public long readSignedVarLong() {
    long value = readVarLong();
    return (value >>> 1) ^ -(value & 1);
  }

  /** Reads a varint count of elements that each take at least one of the remaining bytes. */
  public int readCount() {
    int count = readVarInt();
    requireRemaining(count);
    return count;
  }

  /** Returns a view of the next {@code length} bytes. */
  public Bytes readRaw(int length) {
    return new Bytes(buffer, advance(length), length);
  }

  /** Returns a view of a length-prefixed byte string. */
  public Bytes readBytes() {
    return readRaw(readVarInt());
  }

  public String readString() {
    Bytes encoded = readBytes();
    // Most logs have an empty name, and identical strings are compared without reading them.
    return encoded.isEmpty() ? "" : encoded.decodeUtf8();
  }

  private int advance(int byteCount) {
    requireRemaining(byteCount);
    int start = position;
    position += byteCount;
    return start;
  }

  private void requireRemaining(int byteCount) {
    if (byteCount < 0 || byteCount > getRemaining()) {
      throw new MalformedDataException(
          "expected " + byteCount + " more bytes, but " + getRemaining() + " remain");
    }
  }
}
