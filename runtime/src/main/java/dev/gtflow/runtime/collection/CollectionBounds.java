package dev.gtflow.runtime.collection;

import org.jspecify.annotations.Nullable;

/**
 * Which positions of a {@link LargeCollection} the runs may hold, and its range deletions. It is a
 * superclass, since a further object would cost a cache miss for each access.
 */
abstract class CollectionBounds {
  /** No stored entry that is still valid lies outside these positions. */
  long minStoredPosition = Long.MAX_VALUE;

  long maxStoredPosition = Long.MIN_VALUE;

  /** The range deletions that no checkpoint holds. */
  long[] unloggedRanges = PositionRanges.NONE;

  /** The range deletions that affect stored entries, and that no run holds. */
  long[] unflushedRanges = PositionRanges.NONE;

  /** Each of the two sets also has all positions below its end here, which expiry advances. */
  long unloggedPrefixEnd = Long.MIN_VALUE;

  long unflushedPrefixEnd = Long.MIN_VALUE;

  public boolean hasStoredPositionBelow(long position) {
    return minStoredPosition < position;
  }

  /** Returns whether runs hold any entries, valid or deleted. */
  public boolean usesRuns() {
    return hasStoredEntries() || unflushedRanges.length > 0 || unflushedPrefixEnd > Long.MIN_VALUE;
  }

  boolean mayBeStored(long position) {
    return position >= minStoredPosition
        && position >= unflushedPrefixEnd
        && position <= maxStoredPosition
        && !PositionRanges.containsPosition(unflushedRanges, position);
  }

  /** Returns the first and last of the next positions that {@link #mayBeStored}, if any is. */
  long @Nullable [] findStoredInterval(long fromPosition) {
    long first = Math.max(fromPosition, Math.max(minStoredPosition, unflushedPrefixEnd));
    int index = PositionRanges.findRange(unflushedRanges, first);
    if (index < unflushedRanges.length && unflushedRanges[index] <= first) {
      if (unflushedRanges[index + 1] == Long.MAX_VALUE) {
        return null;
      }
      first = unflushedRanges[index + 1] + 1;
      index += 2;
    }
    long last = index < unflushedRanges.length ? unflushedRanges[index] - 1 : Long.MAX_VALUE;
    return first > maxStoredPosition ? null : new long[] {first, Math.min(last, maxStoredPosition)};
  }

  boolean hasStoredEntries() {
    return minStoredPosition <= maxStoredPosition;
  }

  void widenStoredBounds(long position) {
    minStoredPosition = Math.min(minStoredPosition, position);
    maxStoredPosition = Math.max(maxStoredPosition, position);
  }

  /** Storing a reference, even the same one, makes the next young collection scan this object. */
  void clearUnloggedRanges() {
    if (unloggedRanges.length > 0) {
      unloggedRanges = PositionRanges.NONE;
    }
    unloggedPrefixEnd = Long.MIN_VALUE;
  }

  void addUnflushedRange(long first, long last) {
    if (isPrefix(first, last)) {
      unflushedPrefixEnd = Math.max(unflushedPrefixEnd, last + 1);
    } else {
      unflushedRanges = PositionRanges.addRange(unflushedRanges, first, last);
    }
  }

  long[] listUnflushedRanges() {
    return PositionRanges.addPrefix(unflushedRanges, unflushedPrefixEnd);
  }

  Runnable createRangeUndoAction() {
    long minPosition = minStoredPosition;
    long maxPosition = maxStoredPosition;
    long[] unlogged = unloggedRanges.clone();
    long[] unflushed = unflushedRanges.clone();
    long unloggedEnd = unloggedPrefixEnd;
    long unflushedEnd = unflushedPrefixEnd;
    return () -> {
      unloggedPrefixEnd = unloggedEnd;
      unflushedPrefixEnd = unflushedEnd;
      minStoredPosition = minPosition;
      maxStoredPosition = maxPosition;
      unloggedRanges = unlogged;
      unflushedRanges = unflushed;
    };
  }

  void addUnloggedRange(long first, long last) {
    if (isPrefix(first, last)) {
      unloggedPrefixEnd = Math.max(unloggedPrefixEnd, last + 1);
    } else {
      unloggedRanges = PositionRanges.addRange(unloggedRanges, first, last);
    }
  }

  void clearUnflushedRanges() {
    if (unflushedRanges.length > 0) {
      unflushedRanges = PositionRanges.NONE;
    }
    unflushedPrefixEnd = Long.MIN_VALUE;
  }

  private static boolean isPrefix(long first, long last) {
    return first == Long.MIN_VALUE && last < Long.MAX_VALUE;
  }
}
