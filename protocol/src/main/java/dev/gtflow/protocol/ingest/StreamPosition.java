package dev.gtflow.protocol.ingest;

import dev.gtflow.protocol.wire.Bytes;
import org.jspecify.annotations.Nullable;

/**
 * A prefix of a stream of records.
 *
 * @param hash the CRC32C of those records with their length prefixes, so it does not depend on how
 *     they were divided into batches
 */
public record StreamPosition(long recordCount, int hash) {
  public static final StreamPosition START = new StreamPosition(0, 0);

  // The generated methods are slow without C2; see journal/forwarding.md.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamPosition that
        && recordCount == that.recordCount
        && hash == that.hash;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(recordCount) * 31 + hash;
  }

  /** Returns the position after a batch of {@code addedCount} records. */
  public StreamPosition advance(Bytes records, int addedCount) {
    RunningPosition running = new RunningPosition(this);
    running.addRecords(records.array(), records.offset(), records.length(), addedCount);
    return running.toPosition();
  }
}
