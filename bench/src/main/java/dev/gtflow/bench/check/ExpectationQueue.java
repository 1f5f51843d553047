package dev.gtflow.bench.check;

import java.util.Arrays;

/**
 * The outstanding records of one order key, as their trigger times and numeric fields in a ring
 * buffer. As objects, millions of them would be copied by every garbage collection.
 */
final class ExpectationQueue {
  private final int entryLength;
  private long[] values;
  private int headIndex;
  private int valueCount;

  ExpectationQueue(int fieldCount) {
    entryLength = 1 + fieldCount;
    values = new long[entryLength];
  }

  boolean isEmpty() {
    return valueCount == 0;
  }

  void addEntry(long triggerNanos, long[] fields) {
    if (valueCount == values.length) {
      long[] larger = new long[2 * valueCount];
      System.arraycopy(values, headIndex, larger, 0, valueCount - headIndex);
      System.arraycopy(values, 0, larger, valueCount - headIndex, headIndex);
      values = larger;
      headIndex = 0;
    }
    int tailIndex = (headIndex + valueCount) % values.length;
    values[tailIndex] = triggerNanos;
    System.arraycopy(fields, 0, values, tailIndex + 1, fields.length);
    valueCount += entryLength;
  }

  /** Loads the first or the next free entry into the cache. It is safe without synchronization. */
  long loadEntry(boolean isTail) {
    long[] array = values;
    int startIndex = (headIndex + (isTail ? valueCount : 0)) % array.length;
    return array[startIndex]
        + array[startIndex + entryLength / 2]
        + array[startIndex + entryLength - 1];
  }

  long getHeadTriggerNanos() {
    return values[headIndex];
  }

  /** Removes the oldest entry if it has these {@code fields}. */
  boolean tryRemoveHead(long[] fields) {
    if (!Arrays.equals(values, headIndex + 1, headIndex + entryLength, fields, 0, fields.length)) {
      return false;
    }
    headIndex = (headIndex + entryLength) % values.length;
    valueCount -= entryLength;
    return true;
  }

  String describeHead() {
    long[] fields = Arrays.copyOfRange(values, headIndex + 1, headIndex + entryLength);
    return "fields %s, triggered at %d ns".formatted(Arrays.toString(fields), values[headIndex]);
  }
}
