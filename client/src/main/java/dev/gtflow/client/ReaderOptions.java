package dev.gtflow.client;

import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.protocol.read.ReadRequest;
import java.util.Optional;
import java.util.Set;

/**
 * The settings of a reader.
 *
 * @param isFollowing whether to wait for new records instead of ending
 * @param cursor where to start; without it, at the oldest stored record
 * @param partitions the numbers of the partitions to read, or empty for all
 * @param hashRange the routing hashes of the keys to read
 */
public record ReaderOptions(
    boolean isFollowing, Optional<Cursor> cursor, Set<Integer> partitions, HashRange hashRange) {
  /** Reads at least everything that was committed before the reader was opened, then ends. */
  public static final ReaderOptions TO_END = new ReaderOptions(false, Optional.empty());

  /** Never ends. */
  public static final ReaderOptions FOLLOW = new ReaderOptions(true, Optional.empty());

  public ReaderOptions {
    if (!partitions.isEmpty() && !hashRange.equals(HashRange.FULL)) {
      throw new IllegalArgumentException("a reader selects either partitions or a hashRange");
    }
  }

  public ReaderOptions(boolean isFollowing, Optional<Cursor> cursor, Set<Integer> partitions) {
    this(isFollowing, cursor, partitions, HashRange.FULL);
  }

  public ReaderOptions(boolean isFollowing, Optional<Cursor> cursor) {
    this(isFollowing, cursor, Set.of());
  }

  /**
   * Selects the keys that these partitions have when the reader first starts. It gets their records
   * from all earlier and later partitions, also after a restart with its cursor and the same
   * numbers. It fails with {@link ReadRequest#PARTITIONS_CHANGED} at records whose keys the sink
   * does not know, if a later partition has them together with other keys.
   */
  public ReaderOptions withPartitions(Set<Integer> selected) {
    return new ReaderOptions(isFollowing, cursor, Set.copyOf(selected), hashRange);
  }

  /**
   * Selects keys by their routing hashes. A cursor must be of these hashes or more. Records whose
   * keys the sink does not know go to the reader of their partition's first hash.
   */
  public ReaderOptions withHashRange(HashRange range) {
    return new ReaderOptions(isFollowing, cursor, partitions, range);
  }

  public ReaderOptions withCursor(Cursor start) {
    return new ReaderOptions(isFollowing, Optional.of(start), partitions, hashRange);
  }
}
