package dev.gtflow.protocol.wire;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A slice of an array that nobody modifies any more. Equality is by content. */
public record Bytes(byte[] array, int offset, int length) {
  public static final Bytes EMPTY = wrap(new byte[0]);

  public Bytes {
    Objects.checkFromIndexSize(offset, length, array.length);
  }

  public static Bytes wrap(byte[] array) {
    return new Bytes(array, 0, array.length);
  }

  public static Bytes encodeUtf8(String text) {
    return wrap(text.getBytes(StandardCharsets.UTF_8));
  }

  public static long sumLengths(List<Bytes> parts) {
    long total = 0;
    for (Bytes part : parts) {
      total += part.length;
    }
    return total;
  }

  /** Copies {@code parts} into one array. */
  public static Bytes concatenate(List<Bytes> parts) {
    ByteBuffer joined = ByteBuffer.allocate(Math.toIntExact(sumLengths(parts)));
    parts.forEach(part -> joined.put(part.array, part.offset, part.length));
    return wrap(joined.array());
  }

  /** Returns the index in {@link #array} after the last byte. */
  public int end() {
    return offset + length;
  }

  public boolean isEmpty() {
    return length == 0;
  }

  /** Returns a view; {@code start} is relative to this slice. */
  public Bytes slice(int start, int sliceLength) {
    Objects.checkFromIndexSize(start, sliceLength, length);
    return new Bytes(array, offset + start, sliceLength);
  }

  /** Returns a copy. */
  public byte[] toArray() {
    return Arrays.copyOfRange(array, offset, end());
  }

  /** Returns these bytes, copied if retaining them would pin an array of over twice their size. */
  public Bytes compact() {
    return length < array.length / 2 ? wrap(toArray()) : this;
  }

  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(array, offset, length);
  }

  public String decodeUtf8() {
    return new String(array, offset, length, StandardCharsets.UTF_8);
  }

  /** Returns the CRC32C of the content. */
  public int computeChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Bytes that
        && Arrays.equals(array, offset, end(), that.array, that.offset, that.end());
  }

  @Override
  public int hashCode() {
    return computeChecksum();
  }

  @Override
  public String toString() {
    return "Bytes[" + length + "]";
  }
}
