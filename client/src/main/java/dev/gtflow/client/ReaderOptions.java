package dev.gtflow.client;

import dev.gtflow.protocol.read.ReadRequest;
import java.util.Optional;
import java.util.Set;

/**
 * The settings of a reader.
 *
 * @param isFollowing whether to wait for new records instead of ending
 * @param cursor where to start; without it, at the oldest stored record
 * @param partitions the numbers of the partitions to read, or empty for all
 */
public record ReaderOptions(boolean isFollowing, Optional<Cursor> cursor, Set<Integer> partitions) {
  /** Reads at least everything that was committed before the reader was opened, then ends. */
  public static final ReaderOptions TO_END = new ReaderOptions(false, Optional.empty());

  /** Never ends. */
  public static final ReaderOptions FOLLOW = new ReaderOptions(true, Optional.empty());

  public ReaderOptions(boolean isFollowing, Optional<Cursor> cursor) {
    this(isFollowing, cursor, Set.of());
  }

  /**
   * Selects partitions by their numbers when the reader first starts. It then follows their keys
   * through repartitionings, also after a restart with its cursor and the same numbers. It fails
   * with {@link ReadRequest#PARTITIONS_CHANGED} at a partition that has other keys too. It also
   * gets its share of the partitions that were removed before it first started.
   */
  public ReaderOptions withPartitions(Set<Integer> selected) {
    return new ReaderOptions(isFollowing, cursor, Set.copyOf(selected));
  }

  public ReaderOptions withCursor(Cursor start) {
    return new ReaderOptions(isFollowing, Optional.of(start), partitions);
  }
}
