package dev.gtflow.client;

import java.util.Optional;

/**
 * The settings of a reader.
 *
 * @param isFollowing whether to wait for new records instead of ending
 * @param cursor where to start; without it, at the oldest stored record
 */
public record ReaderOptions(boolean isFollowing, Optional<Cursor> cursor) {
  /** Reads at least everything that was committed before the reader was opened, then ends. */
  public static final ReaderOptions TO_END = new ReaderOptions(false, Optional.empty());

  /** Never ends. */
  public static final ReaderOptions FOLLOW = new ReaderOptions(true, Optional.empty());

  public ReaderOptions withCursor(Cursor start) {
    return new ReaderOptions(isFollowing, Optional.of(start));
  }
}
