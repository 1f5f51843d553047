package dev.gtflow.runtime.collection;

import static dev.gtflow.runtime.collection.EntryPage.DROP;
import static dev.gtflow.runtime.collection.EntryPage.REMOVED;
import static dev.gtflow.runtime.collection.EntryPage.UNFLUSHED;
import static dev.gtflow.runtime.collection.EntryPage.UNLOGGED;

import dev.gtflow.api.codec.Codecs;
import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One key's ordered map, large map or long list. Memory holds the changes since the last flush, and
 * the bounds of the stored positions. It also holds other entries while memory is plentiful.
 *
 * <pre>
 * update = unlogged ranges, unflushed ranges, stored bounds, size, head index, entry*, 0
 * entry  = length of the value + 2 or 1 for a removal, subkey, value
 * </pre>
 */
public final class LargeCollection {
  /** The length of the chain of references from this object to its entries. */
  public static final int PREFETCH_DEPTH = 5;

  /** This object, its {@link EntryPages}, and the headers of their arrays. */
  private static final int OVERHEAD_BYTES = 192;

  private static final int MIN_READ_AHEAD_BYTES = 1 << 10;
  private static final int READ_AHEAD_GROWTH_FACTOR = 4;
  private static final Text NO_VALUE = Text.of("");

  /** Puts range deletions between the entries, as {@link StoredEntries.Writer} demands. */
  private static final class OrderedWriter {
    private final StoredEntries.Writer writer;
    private final long[] ranges;
    private int nextIndex;

    OrderedWriter(StoredEntries.Writer writer, long[] ranges) {
      this.writer = writer;
      this.ranges = ranges;
    }

    void writeEntry(Text subkey, @Nullable Text value) {
      writeRanges(Subkeys.getPosition(subkey));
      writer.writeEntry(subkey, value);
    }

    /** Writes the ranges that start at or below {@code position}. */
    void writeRanges(long position) {
      for (; nextIndex < ranges.length && ranges[nextIndex] <= position; nextIndex += 2) {
        writer.deleteRange(ranges[nextIndex], ranges[nextIndex + 1]);
      }
    }
  }

  /** The entry count of a list, or a bound on that of a map. An ordered map's is 0. */
  public long size;

  /** The index of a list's first element, or by how much a map's size may be too high. */
  public long headIndex;

  final EntryPages pages = new EntryPages();

  /** No stored entry that is still valid lies outside these positions. */
  private long minStoredPosition = Long.MAX_VALUE;

  private long maxStoredPosition = Long.MIN_VALUE;

  /** Whether {@link #pages} have every stored entry. */
  private boolean mirrorsStoredEntries = true;

  private boolean hasTriedLoading;

  /** The range deletions that no checkpoint holds. */
  private long[] unloggedRanges = PositionRanges.NONE;

  /** The range deletions that affect stored entries, and that no run holds. */
  private long[] unflushedRanges = PositionRanges.NONE;

  /** Copies of stored entries. A list reuses an index only after all of those are deleted. */
  private @Nullable EntryPages readAhead;

  public long getHeapBytes() {
    return OVERHEAD_BYTES
        + pages.getHeapBytes()
        + (long) Long.BYTES * unflushedRanges.length
        + (readAhead == null ? 0 : readAhead.getHeapBytes());
  }

  /**
   * Loads the objects at {@code depth} into the processor's cache, and returns an arbitrary sum. A
   * caller takes each step for many collections, so that their cache misses overlap.
   */
  public long prefetch(int depth) {
    return depth == 0
        ? size + maxStoredPosition
        : pages.prefetch(depth - 1) + unloggedRanges.length + unflushedRanges.length;
  }

  /** Returns false if the collection is certainly empty. It reads nothing. */
  public boolean mayHaveEntries() {
    return pages.getPresentCount() > 0 || hasStoredEntries();
  }

  public boolean hasStoredPositionBelow(long position) {
    return minStoredPosition < position;
  }

  /** Returns whether runs hold any entries, valid or deleted. */
  public boolean usesRuns() {
    return hasStoredEntries() || unflushedRanges.length > 0;
  }

  /** Returns whether {@link #findValue} would have to read. */
  public boolean needsRead(Text subkey) {
    long position = Subkeys.getPosition(subkey);
    return !isComplete() && mayBeStored(position) && pages.findEntry(subkey, position) == null;
  }

  /** Returns a view that is valid until the next change. What it reads stays in memory. */
  public @Nullable Text findValue(Text subkey, StoredEntries stored) {
    long position = Subkeys.getPosition(subkey);
    EntryPages.View entry = pages.findEntry(subkey, position);
    if (entry != null) {
      return entry.isRemoved() ? null : entry.value();
    }
    if (isComplete() || !mayBeStored(position)) {
      return null;
    }
    Text value = stored.findValue(subkey);
    putEntry(0, subkey, position, value);
    return value;
  }

  /** Reads all stored entries unless they exceed {@code maxBytes}, so that no lookup need read. */
  public void tryLoadEntries(StoredEntries stored, long maxBytes) {
    if (isComplete() || hasTriedLoading) {
      return;
    }
    hasTriedLoading = true;
    mirrorsStoredEntries = true;
    long limitBytes = pages.getHeapBytes() + maxBytes;
    stored.scanEntries(
        Subkeys.createLowest(minStoredPosition),
        maxStoredPosition,
        (subkey, value) -> {
          long position = Subkeys.getPosition(subkey);
          if (mayBeStored(position) && pages.findEntry(subkey, position) == null) {
            putEntry(0, subkey, position, value);
          }
          mirrorsStoredEntries = pages.getHeapBytes() <= limitBytes;
          return mirrorsStoredEntries;
        });
  }

  /**
   * Like {@link #findValue}, for a reader that will continue with the following entries. Each read
   * takes several times as much as the previous one, up to {@code maxReadAheadBytes}.
   */
  public @Nullable Text findValueInOrder(
      Text subkey, StoredEntries stored, long maxReadAheadBytes) {
    long position = Subkeys.getPosition(subkey);
    if (!needsRead(subkey)) {
      return findValue(subkey, stored);
    }
    EntryPages.View entry = readAhead == null ? null : readAhead.findEntry(subkey, position);
    if (entry == null) {
      long previousBytes = readAhead == null ? 0 : readAhead.getHeapBytes();
      long targetBytes =
          Math.max(
              MIN_READ_AHEAD_BYTES,
              Math.min(maxReadAheadBytes, READ_AHEAD_GROWTH_FACTOR * previousBytes));
      EntryPages copies = new EntryPages();
      stored.scanEntries(
          subkey,
          maxStoredPosition,
          (next, value) -> {
            copies.putEntry(0, next, Subkeys.getPosition(next), value);
            return copies.getHeapBytes() < targetBytes;
          });
      readAhead = copies;
      entry = copies.findEntry(subkey, position);
    }
    return entry == null ? null : entry.value();
  }

  /** Sets an entry, or removes it if {@code value} is null. It reads nothing. */
  public void putEntry(Text subkey, @Nullable Text value, @Nullable Consumer<Runnable> undoLog) {
    long position = Subkeys.getPosition(subkey);
    if (undoLog != null) {
      undoLog.accept(createEntryUndoAction(EntryScan.copyText(subkey), position));
    }
    putEntry(UNLOGGED | UNFLUSHED, subkey, position, value);
    if (value == null) {
      removeAllIfEmpty(undoLog);
    }
  }

  /** Sets an entry that no checkpoint of this task will hold. */
  public void importEntry(Text subkey, Text value) {
    putEntry(UNFLUSHED, subkey, Subkeys.getPosition(subkey), value);
  }

  /** Removes the entries of the positions from {@code first} to {@code last}. It reads nothing. */
  public void removeRange(long first, long last, @Nullable Consumer<Runnable> undoLog) {
    List<EntryPage> droppedPages = null;
    if (undoLog != null) {
      droppedPages = new ArrayList<>();
      undoLog.accept(pages.createUndoAction(droppedPages));
      undoLog.accept(createRangeUndoAction());
    }
    unloggedRanges = PositionRanges.addRange(unloggedRanges, first, last);
    applyRangeDeletion(first, last, droppedPages);
    removeAllIfEmpty(undoLog);
  }

  /** Writes the unlogged changes or, if {@code isFull}, all that runs lack. */
  public void writeUpdate(boolean isFull, Encoder encoder) {
    PositionRanges.writeRanges(unloggedRanges, encoder);
    unloggedRanges = PositionRanges.NONE;
    PositionRanges.writeRanges(isFull ? unflushedRanges : PositionRanges.NONE, encoder);
    // Within one flush interval, a replay derives the bounds from the range deletions.
    writeHeader(isFull, encoder);
    int writtenFlag = isFull ? UNFLUSHED : UNLOGGED;
    pages.editEntries(
        isFull,
        (flags, subkey, value) -> {
          boolean isRemoved = (flags & REMOVED) != 0;
          if ((flags & writtenFlag) != 0) {
            encoder.writeUnsigned(isRemoved ? 1 : value.getLength() + 2L);
            Codecs.TEXT.write(encoder, subkey);
            Codecs.TEXT.writeRecord(encoder, value);
          }
          return isRemoved && !mayBeStored(Subkeys.getPosition(subkey)) ? DROP : flags & ~UNLOGGED;
        });
    encoder.writeUnsigned(0);
  }

  /** Applies an update. Bounds only widen, since the flush that narrowed them may be lost. */
  public void readUpdate(Decoder decoder) {
    long[] ranges = PositionRanges.readRanges(decoder);
    for (int index = 0; index < ranges.length; index += 2) {
      applyRangeDeletion(ranges[index], ranges[index + 1], null);
    }
    ranges = PositionRanges.readRanges(decoder);
    for (int index = 0; index < ranges.length; index += 2) {
      unflushedRanges = PositionRanges.addRange(unflushedRanges, ranges[index], ranges[index + 1]);
    }
    if (decoder.readBoolean()) {
      long minPosition = decoder.readLong();
      widenStoredBounds(minPosition);
      widenStoredBounds(minPosition + decoder.readUnsigned());
      mirrorsStoredEntries = false;
    }
    size = decoder.readUnsigned();
    headIndex = decoder.readUnsigned();
    for (long tag = decoder.readUnsigned(); tag != 0; tag = decoder.readUnsigned()) {
      Text subkey = Codecs.TEXT.read(decoder);
      long position = Subkeys.getPosition(subkey);
      if (tag > 1 || mayBeStored(position)) {
        putEntry(UNFLUSHED, subkey, position, tag > 1 ? decoder.readRaw((int) tag - 2) : null);
      } else {
        pages.dropEntry(subkey, position);
      }
    }
  }

  /** Returns whether a flush needs {@link #flushEntries}, or a full update can hold everything. */
  public boolean needsOwnEntries(int maxInlineBytes) {
    return usesRuns() || pages.getHeapBytes() > maxInlineBytes;
  }

  /** Writes the full update that holds after {@link #flushEntries}, which must follow. */
  public void writeFlushedUpdate(Encoder encoder) {
    if (pages.getPresentCount() > 0) {
      mirrorsStoredEntries = isComplete();
      widenStoredBounds(pages.getFirstPosition());
      widenStoredBounds(pages.findLastPosition());
    }
    PositionRanges.writeRanges(PositionRanges.NONE, encoder);
    PositionRanges.writeRanges(PositionRanges.NONE, encoder);
    writeHeader(/* includesBounds= */ true, encoder);
    encoder.writeUnsigned(0);
  }

  /** Writes all that runs lack, which must be readable before the next read. */
  public void flushEntries(StoredEntries.Writer writer, boolean keepsEntries) {
    OrderedWriter ordered = new OrderedWriter(writer, unflushedRanges);
    mirrorsStoredEntries &= keepsEntries;
    pages.editEntries(
        /* includesLogged= */ true,
        (flags, subkey, value) -> {
          boolean isRemoved = (flags & REMOVED) != 0;
          if ((flags & UNFLUSHED) != 0) {
            ordered.writeEntry(subkey, isRemoved ? null : value);
          }
          return keepsEntries && !isRemoved ? 0 : DROP;
        });
    ordered.writeRanges(Long.MAX_VALUE);
    unloggedRanges = PositionRanges.NONE;
    unflushedRanges = PositionRanges.NONE;
  }

  /** Frees the entries that runs hold. Memory must have no others. */
  public void evictEntries() {
    if (hasStoredEntries()) {
      pages.dropRange(Long.MIN_VALUE, Long.MAX_VALUE, null);
      mirrorsStoredEntries = false;
      readAhead = null;
    }
  }

  boolean isComplete() {
    return mirrorsStoredEntries || !hasStoredEntries();
  }

  boolean mayBeStored(long position) {
    return position >= minStoredPosition
        && position <= maxStoredPosition
        && !PositionRanges.containsPosition(unflushedRanges, position);
  }

  /** Returns the first and last of the next positions that {@link #mayBeStored}, if any is. */
  long @Nullable [] findStoredInterval(long fromPosition) {
    long first = Math.max(fromPosition, minStoredPosition);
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

  private void writeHeader(boolean includesBounds, Encoder encoder) {
    encoder.writeBoolean(includesBounds && hasStoredEntries());
    if (includesBounds && hasStoredEntries()) {
      encoder.writeLong(minStoredPosition);
      encoder.writeUnsigned(maxStoredPosition - minStoredPosition);
    }
    encoder.writeUnsigned(size);
    encoder.writeUnsigned(headIndex);
  }

  private boolean hasStoredEntries() {
    return minStoredPosition <= maxStoredPosition;
  }

  private void widenStoredBounds(long position) {
    minStoredPosition = Math.min(minStoredPosition, position);
    maxStoredPosition = Math.max(maxStoredPosition, position);
  }

  private void putEntry(int flags, Text subkey, long position, @Nullable Text value) {
    pages.putEntry(
        value == null ? flags | REMOVED : flags,
        subkey,
        position,
        value == null ? NO_VALUE : value);
  }

  /** Without stored bounds, an empty collection no longer keeps its key alive. */
  private void removeAllIfEmpty(@Nullable Consumer<Runnable> undoLog) {
    if (mirrorsStoredEntries && hasStoredEntries() && pages.getPresentCount() == 0) {
      removeRange(Long.MIN_VALUE, Long.MAX_VALUE, undoLog);
    }
  }

  private void applyRangeDeletion(long first, long last, @Nullable List<EntryPage> droppedPages) {
    pages.dropRange(first, last, droppedPages);
    if (!hasStoredEntries() || last < minStoredPosition || first > maxStoredPosition) {
      return;
    }
    unflushedRanges = PositionRanges.addRange(unflushedRanges, first, last);
    if (first <= minStoredPosition && last >= maxStoredPosition) {
      minStoredPosition = Long.MAX_VALUE;
      maxStoredPosition = Long.MIN_VALUE;
      readAhead = null;
    } else if (first <= minStoredPosition) {
      minStoredPosition = last + 1;
    } else if (last >= maxStoredPosition) {
      maxStoredPosition = first - 1;
    }
  }

  private Runnable createEntryUndoAction(Text subkey, long position) {
    EntryPages.View previous = pages.findEntry(subkey, position);
    if (previous == null) {
      // A load after this put would skip the stored entry.
      boolean mayHideEntry = needsRead(subkey);
      return () -> {
        pages.dropEntry(subkey, position);
        mirrorsStoredEntries &= !mayHideEntry;
      };
    }
    Text value = previous.value().copy();
    return () -> pages.putEntry(previous.flags(), subkey, position, value);
  }

  private Runnable createRangeUndoAction() {
    long minPosition = minStoredPosition;
    long maxPosition = maxStoredPosition;
    long[] unlogged = unloggedRanges.clone();
    long[] unflushed = unflushedRanges.clone();
    return () -> {
      minStoredPosition = minPosition;
      maxStoredPosition = maxPosition;
      unloggedRanges = unlogged;
      unflushedRanges = unflushed;
    };
  }
}
