package dev.gtflow.api.codec;

import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of UTF-8 bytes, which is neither copied nor validated when a record is decoded.
 * It compares byte for byte and has the same schema as {@link String}.
 *
 * <p>A view keeps its whole input batch in memory. Call {@link #copy} or {@link #toString} on one
 * that is kept in a long-lived object.
 */
public sealed class Text implements Comparable<Text> permits TextBatch.Element {
  private final byte[] array;
  private final int offset;
  private final int length;

  Text(byte[] array, int offset, int length) {
    this.array = array;
    this.offset = offset;
    this.length = length;
  }

  /**
   * Encodes {@code value}.
   *
   * @throws CodecException if it has an unpaired surrogate, other than those of {@link #toString}
   */
  public static Text of(String value) {
    byte[] bytes = Utf8.encode(value);
    return new Text(bytes, 0, bytes.length);
  }

  /** Returns a view of a range, which must not change afterwards. */
  public static Text wrap(byte[] array, int offset, int length) {
    if ((offset | length) < 0 || length > array.length - offset) {
      throw new IndexOutOfBoundsException(
          "offset " + offset + " and length " + length + " exceed an array of " + array.length);
    }
    return new Text(array, offset, length);
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getArray() {
    return array;
  }

  public int getOffset() {
    return offset;
  }

  /** Returns the length in bytes. */
  public int getLength() {
    return length;
  }

  public byte getByte(int index) {
    return array[offset + Objects.checkIndex(index, length)];
  }

  /** Returns a view of the bytes from {@code fromIndex} to just before {@code toIndex}. */
  public Text slice(int fromIndex, int toIndex) {
    Objects.checkFromToIndex(fromIndex, toIndex, length);
    return new Text(array, offset + fromIndex, toIndex - fromIndex);
  }

  /** Returns an equal text whose backing array holds nothing else. */
  public Text copy() {
    return length == array.length ? this : new Text(toByteArray(), 0, length);
  }

  public byte[] toByteArray() {
    return Arrays.copyOfRange(array, offset, offset + length);
  }

  @Override
  public int compareTo(Text other) {
    return Arrays.compareUnsigned(
        array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }

  @Override
  public boolean equals(@Nullable Object object) {
    return object instanceof Text other
        && Arrays.equals(
            array, offset, offset + length, other.array, other.offset, other.offset + other.length);
  }

  @Override
  public int hashCode() {
    return (int) Partitioner.hashKey(array, offset, length);
  }

  /**
   * Decodes the bytes. Each malformed byte becomes one of the unpaired surrogates U+DC80 to U+DCFF,
   * which encodes to that byte again.
   */
  @Override
  public String toString() {
    return Utf8.decode(array, offset, length);
  }
}
