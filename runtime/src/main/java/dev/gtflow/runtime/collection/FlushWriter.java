package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import org.jspecify.annotations.Nullable;

/**
 * Puts range deletions and appended entries and removals between the entries of pages, in the order
 * that {@link StoredEntries.Writer} demands.
 */
final class FlushWriter {
  private static final int NO_LENGTHS = -1;

  private final StoredEntries.Writer writer;
  private final long[] ranges;
  private int nextRangeIndex;

  /** Those of the last write, if that was an appended entry. */
  private int lastLengths = NO_LENGTHS;

  private long lastPosition;

  /** It is at the next appended entry, or null after the last. */
  private AppendedEntries.@Nullable UnflushedScan scan;

  /** Likewise, at the next appended removal. */
  private AppendedEntries.@Nullable UnflushedScan removalScan;

  FlushWriter(
      StoredEntries.Writer writer,
      long[] ranges,
      @Nullable AppendedEntries appended,
      @Nullable AppendedEntries removals) {
    this.writer = writer;
    this.ranges = ranges;
    scan = appended == null ? null : appended.scanUnflushedEntries();
    advanceScan();
    removalScan = removals == null ? null : removals.scanUnflushedEntries();
    advanceRemovalScan();
  }

  /** Writes an entry of the pages, which replaces an appended one of the same subkey. */
  void writeEntry(Text subkey, @Nullable Text value) {
    long position = Subkeys.getPosition(subkey);
    for (; removalScan != null; advanceRemovalScan()) {
      BlockCursor cursor = removalScan.cursor;
      int order = compareCursor(cursor, subkey, position);
      if (order > 0) {
        break;
      } else if (order < 0) {
        writeRemoval(cursor);
      }
    }
    writeAfterAppendedEntries(subkey, position, value);
  }

  private static int compareCursor(BlockCursor cursor, Text subkey, long position) {
    return cursor.getPosition() == position
        ? cursor.getSubkey().compareTo(subkey)
        : Long.compare(cursor.getPosition(), position);
  }

  private void writeRemoval(BlockCursor cursor) {
    writeAfterAppendedEntries(cursor.getSubkey(), cursor.getPosition(), null);
  }

  private void advanceRemovalScan() {
    if (removalScan != null && !removalScan.next()) {
      removalScan = null;
    }
  }

  private void writeAfterAppendedEntries(Text subkey, long position, @Nullable Text value) {
    for (; scan != null; advanceScan()) {
      BlockCursor cursor = scan.cursor;
      int order = compareCursor(cursor, subkey, position);
      if (order > 0) {
        break;
      } else if (order < 0) {
        writeAppendedEntry(cursor);
      }
    }
    writeRanges(position);
    writer.writeEntry(subkey, value);
    lastLengths = NO_LENGTHS;
  }

  void finish() {
    for (; removalScan != null; advanceRemovalScan()) {
      writeRemoval(removalScan.cursor);
    }
    for (; scan != null; advanceScan()) {
      writeAppendedEntry(scan.cursor);
    }
    writeRanges(Long.MAX_VALUE);
  }

  private void advanceScan() {
    if (scan != null && !scan.next()) {
      scan = null;
    }
  }

  private void writeAppendedEntry(BlockCursor cursor) {
    writeRanges(cursor.getPosition());
    if (cursor.getLengths() != lastLengths
        || !writer.tryWriteSimilarEntry(
            lastPosition, cursor.getPosition(), cursor.getRecords(), cursor.getIdOffset())) {
      writer.writeEntry(cursor.getSubkey(), cursor.getValue());
    }
    lastLengths = cursor.getLengths();
    lastPosition = cursor.getPosition();
  }

  /** Writes the ranges that start at or below {@code position}. */
  private void writeRanges(long position) {
    for (;
        nextRangeIndex < ranges.length && ranges[nextRangeIndex] <= position;
        nextRangeIndex += 2) {
      writer.deleteRange(ranges[nextRangeIndex], ranges[nextRangeIndex + 1]);
      lastLengths = NO_LENGTHS;
    }
  }
}
