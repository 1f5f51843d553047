package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import java.util.Arrays;

/**
 * Sorted, disjoint ranges of positions, as an array of first and last positions. A collection has
 * two such sets, so they have no object of their own.
 */
final class PositionRanges {
  static final long[] NONE = {};

  private PositionRanges() {}

  /** Returns the union, which is {@code ranges} itself if that could be changed in place. */
  static long[] addRange(long[] ranges, long first, long last) {
    // The new range replaces those that it overlaps or adjoins.
    int start = findRange(ranges, first == Long.MIN_VALUE ? first : first - 1);
    int end = start;
    while (end < ranges.length && (ranges[end] <= last || ranges[end] == last + 1)) {
      end += 2;
    }
    long mergedFirst = end > start ? Math.min(first, ranges[start]) : first;
    long mergedLast = end > start ? Math.max(last, ranges[end - 1]) : last;
    long[] result = ranges;
    if (end - start != 2) {
      result = Arrays.copyOf(ranges, ranges.length - (end - start) + 2);
      System.arraycopy(ranges, end, result, start + 2, ranges.length - end);
    }
    result[start] = mergedFirst;
    result[start + 1] = mergedLast;
    return result;
  }

  /** Like {@link #addRange}, for the positions below {@code end}. */
  static long[] addPrefix(long[] ranges, long end) {
    if (end == Long.MIN_VALUE) {
      return ranges;
    }
    return ranges.length == 0
        ? new long[] {Long.MIN_VALUE, end - 1}
        : addRange(ranges, Long.MIN_VALUE, end - 1);
  }

  /** Returns the index of the first range that ends at or above {@code position}, or the length. */
  static int findRange(long[] ranges, long position) {
    int low = 0;
    for (int high = ranges.length / 2; low < high; ) {
      int middle = (low + high) >>> 1;
      if (ranges[2 * middle + 1] < position) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return 2 * low;
  }

  static boolean containsPosition(long[] ranges, long position) {
    int index = findRange(ranges, position);
    return index < ranges.length && ranges[index] <= position;
  }

  static void writeRanges(long[] ranges, Encoder encoder) {
    encoder.writeUnsigned(ranges.length / 2);
    for (int index = 0; index < ranges.length; index += 2) {
      // Most ranges start at the lowest position, which then takes one byte.
      encoder.writeUnsigned(ranges[index] ^ Long.MIN_VALUE);
      encoder.writeLong(ranges[index + 1]);
    }
  }

  static long[] readRanges(Decoder decoder) {
    int count = decoder.readLength();
    long[] ranges = count == 0 ? NONE : new long[2 * count];
    for (int index = 0; index < ranges.length; index += 2) {
      ranges[index] = decoder.readUnsigned() ^ Long.MIN_VALUE;
      ranges[index + 1] = decoder.readLong();
    }
    return ranges;
  }
}
