package dev.gtflow.protocol.range;

import java.util.Optional;

/**
 * The routing hashes from {@code start} up to, but excluding, {@code end}. A hash is an int that is
 * compared as unsigned. A range is never empty.
 */
public record HashRange(long start, long end) {
  public static final long HASH_COUNT = 1L << Integer.SIZE;
  public static final HashRange FULL = new HashRange(0, HASH_COUNT);

  public HashRange {
    if (start < 0 || start >= end || end > HASH_COUNT) {
      throw new IllegalArgumentException(
          "start %s and end %s must satisfy 0 <= start < end <= 2^32".formatted(start, end));
    }
  }

  /** Returns the hashes for which {@code hash * partitionCount >>> 32} is {@code partition}. */
  public static HashRange createEqual(int partition, int partitionCount) {
    return new HashRange(
        computeEqualStart(partition, partitionCount),
        computeEqualStart(partition + 1, partitionCount));
  }

  public boolean containsHash(int routingHash) {
    long hash = Integer.toUnsignedLong(routingHash);
    return hash >= start && hash < end;
  }

  public boolean containsRange(HashRange other) {
    return start <= other.start && other.end <= end;
  }

  public boolean overlaps(HashRange other) {
    return start < other.end && other.start < end;
  }

  public Optional<HashRange> intersect(HashRange other) {
    return overlaps(other)
        ? Optional.of(new HashRange(Math.max(start, other.start), Math.min(end, other.end)))
        : Optional.empty();
  }

  @Override
  public String toString() {
    return "%08x-%08x".formatted(start, end - 1);
  }

  private static long computeEqualStart(int partition, int partitionCount) {
    return (partition * HASH_COUNT + partitionCount - 1) / partitionCount;
  }
}
