package dev.gtflow.api.codec;

import java.util.Objects;

/**
 * Consecutive text records in one array. Each record refers to its batch, so a parser that is given
 * one can parse the following records with it.
 */
public final class TextBatch {
  /** Large enough to amortize the start of a vectorized loop, and small enough for the cache. */
  public static final int MAX_SIZE = 1024;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int BLOCK_BYTES = 8 << 10;

  /** A record of a batch. */
  public static final class Element extends Text {
    private final TextBatch batch;
    private final int index;

    private Element(byte[] array, int offset, int length, TextBatch batch, int index) {
      super(array, offset, length);
      this.batch = batch;
      this.index = index;
    }

    public TextBatch getBatch() {
      return batch;
    }

    public int getIndex() {
      return index;
    }
  }

  private final byte[] array;
  private final int[] starts;
  private final int[] ends;
  private final int size;

  @SuppressWarnings("UnusedVariable") // Java has no prefetch; this keeps the loads from removal.
  private int loadedBits;

  /**
   * Reads up to {@link #MAX_SIZE} length-prefixed records that start in the first {@code
   * maxStartBytes} of a range. The range must not change afterwards.
   *
   * @throws CodecException if a record exceeds the range
   */
  public TextBatch(byte[] array, int offset, int length, int maxStartBytes) {
    Objects.checkFromIndexSize(offset, length, array.length);
    this.array = array;
    int end = offset + length;
    int startLimit = offset + Math.min(length, maxStartBytes);
    starts = new int[Math.min(MAX_SIZE, startLimit - offset)];
    ends = new int[starts.length];
    int count = 0;
    int loadedEnd = offset;
    for (int position = offset; count < starts.length && position < startLimit; count++) {
      if (position >= loadedEnd) {
        loadedEnd = loadBlock(position, startLimit);
      }
      int recordLength = array[position++];
      if (recordLength < 0 && position < end && array[position] >= 0) {
        recordLength = (recordLength & 0x7F) | (array[position++] << 7);
      }
      if (recordLength < 0 || recordLength > end - position) {
        Decoder decoder = new Decoder().reset(array, position - 1, end - position + 1);
        recordLength = decoder.readLength();
        position = end - decoder.getRemaining();
      }
      starts[count] = position;
      position += recordLength;
      ends[count] = position;
    }
    size = count;
  }

  public int getSize() {
    return size;
  }

  public Text getRecord(int index) {
    // With no load or check after it, the allocation needs neither zeroing nor write barriers.
    byte[] bytes = array;
    int start = starts[Objects.checkIndex(index, size)];
    int length = ends[index] - start;
    return new Element(bytes, start, length, this, index);
  }

  /** Returns the backing array, which the caller must not modify. */
  public byte[] getArray() {
    return array;
  }

  /** Returns the array index of a record's first byte. */
  public int getStart(int index) {
    return starts[index];
  }

  /** Returns the array index after a record's last byte. */
  public int getEnd(int index) {
    return ends[index];
  }

  /**
   * Loads a block into the first-level cache, and returns its end. Independent loads overlap their
   * cache misses, unlike the walk from one length to the next.
   */
  private int loadBlock(int start, int limit) {
    int length = Math.min(BLOCK_BYTES, limit - start);
    int bits = 0;
    for (int index = 0; index < length; index += CACHE_LINE_BYTES) {
      bits += array[start + index];
    }
    loadedBits = bits;
    return start + length;
  }
}
