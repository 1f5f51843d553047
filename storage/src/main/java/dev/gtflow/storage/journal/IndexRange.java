package dev.gtflow.storage.journal;

/** The entry indexes from {@code start}, inclusive, to {@code end}. */
public record IndexRange(long start, long end) {
  public static final IndexRange ALL = new IndexRange(0, Long.MAX_VALUE);
  public static final IndexRange EMPTY = new IndexRange(0, 0);

  public boolean isEmpty() {
    return start >= end;
  }

  public boolean contains(long index) {
    return start <= index && index < end;
  }

  public IndexRange intersectWith(IndexRange other) {
    IndexRange result = new IndexRange(Math.max(start, other.start), Math.min(end, other.end));
    return result.isEmpty() ? EMPTY : result;
  }

  /** Returns the indexes from {@code index} on. */
  public IndexRange sliceFrom(long index) {
    return intersectWith(new IndexRange(index, Long.MAX_VALUE));
  }
}
