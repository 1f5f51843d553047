package dev.gtflow.protocol.wire;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Appends little-endian integers, varints and byte strings to a growing array. */
public final class WireWriter {
  static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int MIN_SHARED_LENGTH = 1024;

  private byte[] buffer;
  private int size;
  private @Nullable List<Bytes> parts;
  private int partStart;

  public WireWriter() {
    this(128);
  }

  public WireWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  /**
   * Returns what {@code content} writes as consecutive slices. Large values given to {@link
   * #writeBytes} are slices of their own, so they are not copied.
   */
  public static List<Bytes> collectParts(Consumer<WireWriter> content) {
    List<Bytes> parts = new ArrayList<>(3);
    WireWriter writer = new WireWriter();
    writer.parts = parts;
    content.accept(writer);
    writer.finishPart(parts);
    return parts;
  }

  public int getSize() {
    return size;
  }

  /** Discards the content. Earlier results of {@link #toBytes} must no longer be used. */
  public void reset() {
    size = 0;
  }

  public void writeByte(int value) {
    ensureCapacity(1);
    buffer[size++] = (byte) value;
  }

  public void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  public void writeFixedInt(int value) {
    ensureCapacity(Integer.BYTES);
    INT.set(buffer, size, value);
    size += Integer.BYTES;
  }

  /** Overwrites four bytes already written, such as a length that was not yet known. */
  public void setInt(int position, int value) {
    Objects.checkFromIndexSize(position, Integer.BYTES, size);
    INT.set(buffer, position, value);
  }

  public void writeFixedLong(long value) {
    ensureCapacity(Long.BYTES);
    LONG.set(buffer, size, value);
    size += Long.BYTES;
  }

  /** Writes an unsigned varint; a negative value takes ten bytes. */
  public void writeVarLong(long value) {
    ensureCapacity(10);
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      buffer[size++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    buffer[size++] = (byte) remaining;
  }

  /** Writes a non-negative value as an unsigned varint. */
  public void writeVarInt(int value) {
    if (value < 0) {
      throw new IllegalArgumentException("value must not be negative, got " + value);
    }
    writeVarLong(value);
  }

  /** Writes a zigzag varint, which is short for small values of either sign. */
  public void writeSignedVarLong(long value) {
    writeVarLong((value << 1) ^ (value >> 63));
  }

  /** Writes bytes without a length. */
  public void writeRaw(byte[] source, int offset, int length) {
    ensureCapacity(length);
    System.arraycopy(source, offset, buffer, size, length);
    size += length;
  }

  public void writeRaw(Bytes value) {
    writeRaw(value.array(), value.offset(), value.length());
  }

  /** Writes a varint length and then the bytes. */
  public void writeBytes(Bytes value) {
    writeVarInt(value.length());
    if (parts != null && value.length() >= MIN_SHARED_LENGTH) {
      finishPart(parts);
      parts.add(value);
    } else {
      writeRaw(value);
    }
  }

  public void writeString(String value) {
    writeBytes(Bytes.encodeUtf8(value));
  }

  /** Returns a view of everything written so far. */
  public Bytes toBytes() {
    return new Bytes(buffer, 0, size);
  }

  private void finishPart(List<Bytes> target) {
    if (size > partStart) {
      target.add(new Bytes(buffer, partStart, size - partStart));
      partStart = size;
    }
  }

  private void ensureCapacity(int byteCount) {
    if (byteCount > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, byteCount), buffer.length * 2));
    }
  }
}
