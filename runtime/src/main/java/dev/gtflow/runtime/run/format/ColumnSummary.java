package dev.gtflow.runtime.run.format;

/**
 * What one run holds of one column.
 *
 * @param byteCount the size of its records, without their keys
 * @param deletionCount its tombstones of single positions
 * @param rangeDeletionCount its range tombstones
 * @param expiringBytes the part of {@code byteCount} that has an expiry between {@code minExpiry}
 *     and {@code maxExpiry}
 */
public record ColumnSummary(
    int column,
    long byteCount,
    long putCount,
    long deletionCount,
    long rangeDeletionCount,
    long expiringBytes,
    long minExpiry,
    long maxExpiry) {

  /** Assumes that the expiries are uniformly distributed. */
  public long estimateExpiredBytes(long expiryTime) {
    if (expiryTime == PageLayout.NO_EXPIRY) {
      return byteCount;
    }
    if (expiryTime < minExpiry) {
      return 0;
    }
    return expiryTime >= maxExpiry
        ? expiringBytes
        : (long)
            (expiringBytes * ((double) expiryTime - minExpiry) / ((double) maxExpiry - minExpiry));
  }

  /** Accumulates a summary. */
  static final class Builder {
    long byteCount;
    long putCount;
    long deletionCount;
    long rangeDeletionCount;
    long expiringBytes;
    long minExpiry = Long.MAX_VALUE;
    long maxExpiry = Long.MIN_VALUE;

    ColumnSummary build(int column) {
      return new ColumnSummary(
          column,
          byteCount,
          putCount,
          deletionCount,
          rangeDeletionCount,
          expiringBytes,
          minExpiry,
          maxExpiry);
    }
  }
}
