package dev.gtflow.protocol.wire;

/** Iterates over a batch of (unsigned varint length, record) pairs without allocating. */
public final class RecordCursor {
  /** The largest encoded record, in bytes. */
  public static final int MAX_RECORD_BYTES = 1 << 20;

  private static final int CACHE_LINE_BYTES = 64;
  private static final int PREFETCH_BLOCK_BYTES = 8 << 10;

  private final Bytes batch;
  private int offset;
  private int end;
  private int prefetchedEnd;

  public RecordCursor(Bytes batch) {
    this.batch = batch;
    offset = batch.offset();
    end = offset;
  }

  /** Returns {@code batch} without its first {@code recordCount} records. */
  public static Bytes skipRecords(Bytes batch, long recordCount) {
    RecordCursor cursor = new RecordCursor(batch);
    for (long skippedCount = 0; skippedCount < recordCount; skippedCount++) {
      if (!cursor.advance()) {
        throw new MalformedDataException(
            "expected " + recordCount + " records, but the batch has " + skippedCount);
      }
    }
    return new Bytes(batch.array(), cursor.end, batch.end() - cursor.end);
  }

  /** Independent loads overlap their cache misses, unlike a walk from one length to the next. */
  public static void prefetchBytes(byte[] array, int offset, int length) {
    long sum = 0;
    for (int index = 0; index < length; index += CACHE_LINE_BYTES) {
      sum += array[offset + index];
    }
    // The compiler cannot prove this false, so it keeps the loads.
    if (sum == Long.MAX_VALUE) {
      throw new IllegalStateException("the sum of " + length + " bytes overflowed");
    }
  }

  public static int countRecords(Bytes batch) {
    RecordCursor cursor = new RecordCursor(batch);
    int recordCount = 0;
    while (cursor.advance()) {
      recordCount++;
    }
    return recordCount;
  }

  /** Returns the first {@code recordCount} records of {@code batch}. */
  public static Bytes takeRecords(Bytes batch, long recordCount) {
    return batch.slice(0, batch.length() - skipRecords(batch, recordCount).length());
  }

  /**
   * Moves to the next record, and returns false if there is none.
   *
   * @throws MalformedDataException if the length prefix is invalid
   */
  public boolean advance() {
    byte[] array = batch.array();
    int limit = batch.end();
    int position = end;
    if (position == limit) {
      return false;
    }
    int next = array[position++];
    int length = next & 0x7F;
    for (int shift = 7; next < 0; shift += 7) {
      if (position == limit || shift > 21) {
        throw new MalformedDataException("a record length is truncated or longer than 4 bytes");
      }
      next = array[position++];
      length |= (next & 0x7F) << shift;
    }
    if (length > limit - position) {
      throw new MalformedDataException(
          "a record has length " + length + ", but " + (limit - position) + " bytes remain");
    }
    offset = position;
    end = position + length;
    return true;
  }

  /**
   * Like {@link #advance}, for a batch that is not in the cache. It prefetches in blocks, so that
   * each dependent load of a length finds it in the first-level cache.
   */
  public boolean prefetchAndAdvance() {
    if (end >= prefetchedEnd) {
      int length = Math.min(PREFETCH_BLOCK_BYTES, batch.end() - end);
      prefetchBytes(batch.array(), end, length);
      prefetchedEnd = end + length;
    }
    return advance();
  }

  public byte[] getArray() {
    return batch.array();
  }

  /** Returns the array index of the current record, after its length prefix. */
  public int getOffset() {
    return offset;
  }

  public int getLength() {
    return end - offset;
  }
}
