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
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * One key's ordered map, large map or long list. Memory holds the changes since the last flush, and
 * the bounds of the stored positions. It also holds other entries until they are evicted. Of one
 * subkey, the entry in {@link #pages} is the newest, and that in {@link #appended} the oldest.
 *
 * <pre>
 * update = unlogged ranges, unflushed ranges, flags, stored bounds?, size, first index,
 *          appended entries?, appended removals?, entry*, 0
 * entry  = length of the value + 2 or 1 for a removal, subkey, value
 * </pre>
 */
public final class LargeCollection extends CollectionBounds {
  /** The length of the chain of references from this object to its entries. */
  private static final int MAX_PREFETCH_DEPTH = 5;

  private static final int APPENDED_PREFETCH_DEPTH = 3;

  private static final int OBJECT_BYTES = 96;

  /** Loading a small map costs about as much as this many lookups. */
  private static final int LOADING_READ_COUNT = 3;

  // The flags of an update.
  private static final int HAS_STORED_BOUNDS = 1;
  private static final int HAS_APPENDED_ENTRIES = 2;
  private static final int HAS_REMOVALS = 4;

  /** Pages take more memory, so flushed entries above this size are dropped instead of moved. */
  private static final int MAX_MOVED_BYTES = 64 << 10;

  private static final Text NO_VALUE = Text.of("");

  /** The entry count of a list, or a bound on that of a map. An ordered map's is 0. */
  public long size;

  /** The index of a list's first element, or by how much a map's size may be too high. */
  public long firstIndex;

  private EntryPages pages = EntryPages.EMPTY;
  private @Nullable AppendedEntries appended;

  /** Unflushed removals in ascending order. None is of the last appended entry. */
  private @Nullable AppendedEntries removals;

  /** Until the next flush, after a change that {@link #appended} could not take. */
  private boolean usesOnlyPages;

  /** Whether memory has every stored entry. */
  private boolean mirrorsStoredEntries = true;

  /**
   * The lookups in runs since the last eviction, up to {@link #LOADING_READ_COUNT} and one more.
   */
  private byte readCount;

  /** Copies of stored entries. A list reuses an index only after all of those are deleted. */
  private @Nullable ReadAhead readAhead;

  public long getHeapBytes() {
    return OBJECT_BYTES
        + getEntryBytes()
        + (long) Long.BYTES * unflushedRanges.length
        + (readAhead == null ? 0 : readAhead.getHeapBytes());
  }

  /**
   * Loads the objects at {@code depth} into the processor's cache, and returns an arbitrary sum. A
   * caller takes each step for many collections, so that their cache misses overlap.
   */
  public long prefetch(int depth) {
    if (depth == 0) {
      return size + unflushedPrefixEnd + unflushedRanges.length;
    }
    return (appended == null
            ? pages.prefetch(depth - 1)
            : appended.prefetch(depth - 1) + pages.prefetch(0))
        + (removals == null ? 0 : removals.prefetch(depth - 1))
        + (readAhead == null ? 0 : readAhead.prefetch(depth - 1));
  }

  /** Returns how many depths {@link #prefetch} needs. */
  public int getPrefetchDepth() {
    if (appended == null) {
      return pages.isEmpty() ? APPENDED_PREFETCH_DEPTH : MAX_PREFETCH_DEPTH;
    }
    return APPENDED_PREFETCH_DEPTH + (appended.hasFinger() ? 1 : 0);
  }

  /** Returns false if the collection is certainly empty. It reads nothing. */
  public boolean mayHaveEntries() {
    return hasEntryInMemory() || hasStoredEntries();
  }

  /** Returns whether an entry is known to exist without a read. */
  public boolean hasEntryInMemory() {
    return appended != null || pages.getPresentCount() > 0;
  }

  /** Returns whether {@link #findValue} would have to read. */
  public boolean needsRead(Text subkey) {
    long position = Subkeys.getPosition(subkey);
    return !isComplete() && mayBeStored(position) && findEntry(subkey, position) == null;
  }

  /** Returns a view that is valid until the next change. What it reads stays in memory. */
  public @Nullable Text findValue(Text subkey, StoredEntries stored) {
    long position = Subkeys.getPosition(subkey);
    EntryPages.View entry = findEntry(subkey, position);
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

  /**
   * Precedes a lookup that needs a read. After a few of them, it reads all stored entries unless
   * they exceed {@code maxBytes}, so that no further lookup need read.
   */
  public void tryLoadEntries(StoredEntries stored, long maxBytes) {
    if (readCount != LOADING_READ_COUNT) {
      readCount = (byte) Math.min(readCount + 1, LOADING_READ_COUNT + 1);
      return;
    }
    long limitBytes = pages.getHeapBytes() + maxBytes;
    stored.scanEntries(
        Subkeys.createLowest(minStoredPosition),
        maxStoredPosition,
        (subkey, value) -> {
          long position = Subkeys.getPosition(subkey);
          if (mayBeStored(position) && findEntry(subkey, position) == null) {
            putEntry(0, subkey, position, value);
          }
          return pages.getHeapBytes() <= limitBytes;
        });
    // An attempt that misses a page ends the scan with an error, and is repeated.
    mirrorsStoredEntries = pages.getHeapBytes() <= limitBytes;
    readCount++;
  }

  /**
   * Like {@link #findValue}, for an element of a list, whose successors will be read next. Each
   * read takes several times as much as the previous one, up to {@code maxReadAheadBytes}.
   */
  public @Nullable Text findValueInOrder(
      Text subkey, StoredEntries stored, long maxReadAheadBytes) {
    long index = Subkeys.getPosition(subkey);
    Text element = readAhead != null && mayBeStored(index) ? readAhead.findElement(index) : null;
    if (element != null) {
      return element;
    }
    EntryPages.View entry = findEntry(subkey, index);
    if (entry != null || isComplete() || !mayBeStored(index)) {
      return entry == null ? null : entry.value();
    }
    readAhead = readAhead == null ? new ReadAhead() : readAhead;
    readAhead.readElements(subkey, maxStoredPosition, stored, maxReadAheadBytes);
    return readAhead.findElement(index);
  }

  /** Sets an entry, or removes it if {@code value} is null. It reads nothing. */
  public void putEntry(Text subkey, @Nullable Text value, @Nullable Consumer<Runnable> undoLog) {
    long position = Subkeys.getPosition(subkey);
    if (undoLog != null
        || (value == null && findAppendedEntry(appended, subkey, position) != null)) {
      moveAppendedEntries();
    }
    if (undoLog != null) {
      undoLog.accept(createEntryUndoAction(EntryScan.copyText(subkey), position));
    }
    putEntry(UNLOGGED | UNFLUSHED, subkey, position, value);
    if (value == null) {
      removeAllIfEmpty(undoLog);
    }
  }

  /** Sets an entry outside a transaction, and is fastest if it is above all others. */
  public void appendEntry(Text subkey, Text value) {
    long position = Subkeys.getPosition(subkey);
    if (!tryAppend(subkey, position, value)) {
      putEntry(UNLOGGED | UNFLUSHED, subkey, position, value);
    }
  }

  /** Removes an entry outside a transaction, and is fastest if the last removal was below it. */
  public void appendRemoval(Text subkey) {
    if (!tryAppendRemoval(subkey, Subkeys.getPosition(subkey))) {
      putEntry(subkey, null, null);
    }
  }

  /** Returns whether all entries, stored ones too, are below {@code position}. */
  public boolean endsBefore(long position) {
    return position > maxStoredPosition
        && pages.endsBefore(position)
        && (appended == null || appended.getLastPosition() < position);
  }

  /** Sets an entry that no checkpoint of this task will hold. */
  public void importEntry(Text subkey, Text value) {
    putEntry(UNFLUSHED, subkey, Subkeys.getPosition(subkey), value);
  }

  /** Removes the entries of the positions from {@code first} to {@code last}. It reads nothing. */
  public void removeRange(long first, long last, @Nullable Consumer<Runnable> undoLog) {
    List<EntryPage> droppedPages = null;
    if (undoLog != null) {
      moveAppendedEntries();
      droppedPages = new ArrayList<>();
      undoLog.accept(getWritablePages().createUndoAction(droppedPages));
      undoLog.accept(createRangeUndoAction());
    }
    addUnloggedRange(first, last);
    applyRangeDeletion(first, last, droppedPages);
    removeAllIfEmpty(undoLog);
  }

  /** Writes the unlogged changes or, if {@code isFull}, all that runs lack. */
  public void writeUpdate(boolean isFull, Encoder encoder) {
    PositionRanges.writeRanges(
        PositionRanges.addPrefix(unloggedRanges, unloggedPrefixEnd), encoder);
    clearUnloggedRanges();
    PositionRanges.writeRanges(isFull ? listUnflushedRanges() : PositionRanges.NONE, encoder);
    AppendedEntries written = appended != null && appended.hasUpdate(isFull) ? appended : null;
    // Within one flush interval, a replay derives the bounds from the range deletions.
    AppendedEntries removed = removals != null && removals.hasUpdate(isFull) ? removals : null;
    writeHeader(
        isFull,
        (written == null ? 0 : HAS_APPENDED_ENTRIES) | (removed == null ? 0 : HAS_REMOVALS),
        encoder);
    if (written != null) {
      written.writeUpdate(isFull, encoder);
    }
    if (removed != null) {
      removed.writeUpdate(isFull, encoder);
    }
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
    releaseEmptyPages();
  }

  /** Applies an update. Bounds only widen, since the flush that narrowed them may be lost. */
  public void readUpdate(Decoder decoder, UnaryOperator<Text> valueConverter) {
    long[] ranges = PositionRanges.readRanges(decoder);
    for (int index = 0; index < ranges.length; index += 2) {
      applyRangeDeletion(ranges[index], ranges[index + 1], null);
    }
    ranges = PositionRanges.readRanges(decoder);
    for (int index = 0; index < ranges.length; index += 2) {
      addUnflushedRange(ranges[index], ranges[index + 1]);
    }
    long flags = decoder.readUnsigned();
    if ((flags & HAS_STORED_BOUNDS) != 0) {
      long minPosition = decoder.readLong();
      widenStoredBounds(minPosition);
      widenStoredBounds(minPosition + decoder.readUnsigned());
      mirrorsStoredEntries = false;
    }
    size = decoder.readUnsigned();
    firstIndex = decoder.readUnsigned();
    if ((flags & HAS_APPENDED_ENTRIES) != 0) {
      AppendedEntries.readUpdate(
          decoder,
          (entryFlags, subkey, position, value) ->
              replayAppendedEntry(entryFlags, subkey, position, valueConverter.apply(value)));
      if (appended != null) {
        appended.markLogged();
      }
    }
    if ((flags & HAS_REMOVALS) != 0) {
      AppendedEntries.readUpdate(
          decoder,
          (entryFlags, subkey, position, value) -> {
            if (!tryAppendRemoval(subkey, position)) {
              replayRemoval(subkey, position);
            }
          });
      if (removals != null) {
        removals.markLogged();
      }
    }
    for (long tag = decoder.readUnsigned(); tag != 0; tag = decoder.readUnsigned()) {
      Text subkey = Codecs.TEXT.read(decoder);
      long position = Subkeys.getPosition(subkey);
      if (tag == 1) {
        replayRemoval(subkey, position);
      } else {
        putEntry(UNFLUSHED, subkey, position, valueConverter.apply(decoder.readRaw((int) tag - 2)));
      }
    }
  }

  /** Returns whether a flush needs {@link #flushEntries}, or a full update can hold everything. */
  public boolean needsOwnEntries(int maxInlineBytes) {
    // Each flush rewrites a head, whereas appending to stored entries neither reads nor rewrites.
    return usesRuns()
        || getEntryBytes() > maxInlineBytes
        || (appended != null && appended.exceedsBlock());
  }

  /** Writes the full update that holds after {@link #flushEntries}, which must follow. */
  public void writeFlushedUpdate(Encoder encoder) {
    if (hasEntryInMemory()) {
      mirrorsStoredEntries = isComplete();
    }
    if (pages.getPresentCount() > 0) {
      widenStoredBounds(pages.getFirstPosition());
      widenStoredBounds(pages.findLastPosition());
    }
    if (appended != null) {
      widenStoredBounds(appended.getMinPosition());
      widenStoredBounds(appended.getLastPosition());
    }
    PositionRanges.writeRanges(PositionRanges.NONE, encoder);
    PositionRanges.writeRanges(PositionRanges.NONE, encoder);
    writeHeader(/* includesBounds= */ true, 0, encoder);
    encoder.writeUnsigned(0);
  }

  /** Writes all that runs lack, which must be readable before the next read. */
  public void flushEntries(StoredEntries.Writer writer) {
    FlushWriter ordered = new FlushWriter(writer, listUnflushedRanges(), appended, removals);
    pages.editEntries(
        /* includesLogged= */ true,
        (flags, subkey, value) -> {
          boolean isRemoved = (flags & REMOVED) != 0;
          if ((flags & UNFLUSHED) != 0) {
            ordered.writeEntry(subkey, isRemoved ? null : value);
          }
          return isRemoved ? DROP : 0;
        });
    ordered.finish();
    if (appended != null) {
      appended.markFlushed();
      if (removals != null && removals.getLastPosition() >= appended.getMinPosition()) {
        appended.removeBelow(removals.getLastPosition() + 1);
        mirrorsStoredEntries = false;
      }
    }
    removals = null;
    releaseEmptyPages();
    usesOnlyPages = false;
    clearUnloggedRanges();
    clearUnflushedRanges();
  }

  /**
   * Frees the entries that runs hold, but keeps a list's read-ahead of up to {@code
   * maxRetainedBytes}, which its next access would read again. All changes must be logged.
   */
  public void evictEntries(long maxRetainedBytes) {
    if (!hasStoredEntries()) {
      return;
    }
    if (appended != null && !appended.isFlushed()) {
      appended.tryDropFlushedBlocks();
    } else {
      appended = null;
    }
    pages.editEntries(
        /* includesLogged= */ true,
        (flags, subkey, value) -> {
          long position = Subkeys.getPosition(subkey);
          // A flushed entry may still hide an appended one.
          return (flags & UNFLUSHED) != 0 || mayBeAppended(position, position) ? flags : DROP;
        });
    releaseEmptyPages();
    mirrorsStoredEntries = false;
    readCount = 0;
    if (readAhead != null && readAhead.getHeapBytes() > maxRetainedBytes) {
      readAhead = null;
    }
  }

  /** Returns the first entry in memory at or above {@code subkey}. */
  EntryPages.@Nullable View findCeiling(Text subkey) {
    return findLower(findLower(pages.findCeiling(subkey), removals, subkey), appended, subkey);
  }

  /** Returns the ceiling of {@code subkey} in {@code entries} if it is below {@code entry}. */
  private static EntryPages.@Nullable View findLower(
      EntryPages.@Nullable View entry, @Nullable AppendedEntries entries, Text subkey) {
    EntryPages.View older =
        entries == null ? null : entries.findCeiling(subkey, Subkeys.getPosition(subkey));
    return older == null || (entry != null && entry.subkey().compareTo(older.subkey()) <= 0)
        ? entry
        : older;
  }

  boolean isComplete() {
    return mirrorsStoredEntries || !hasStoredEntries();
  }

  private void writeHeader(boolean includesBounds, int flags, Encoder encoder) {
    encoder.writeUnsigned(flags | (includesBounds && hasStoredEntries() ? HAS_STORED_BOUNDS : 0));
    if (includesBounds && hasStoredEntries()) {
      encoder.writeLong(minStoredPosition);
      encoder.writeUnsigned(maxStoredPosition - minStoredPosition);
    }
    encoder.writeUnsigned(size);
    encoder.writeUnsigned(firstIndex);
  }

  private long getEntryBytes() {
    return pages.getHeapBytes()
        + (appended == null ? 0 : appended.getHeapBytes())
        + (removals == null ? 0 : removals.getHeapBytes());
  }

  private EntryPages getWritablePages() {
    if (pages.equals(EntryPages.EMPTY)) {
      pages = new EntryPages();
    }
    return pages;
  }

  /** No transaction may be open, since its undo actions refer to the pages. */
  private void releaseEmptyPages() {
    if (pages.isEmpty() && !pages.equals(EntryPages.EMPTY)) {
      pages = EntryPages.EMPTY;
    }
  }

  private EntryPages.@Nullable View findEntry(Text subkey, long position) {
    EntryPages.View entry = pages.findEntry(subkey, position);
    entry = entry == null ? findAppendedEntry(removals, subkey, position) : entry;
    return entry == null ? findAppendedEntry(appended, subkey, position) : entry;
  }

  private static EntryPages.@Nullable View findAppendedEntry(
      @Nullable AppendedEntries entries, Text subkey, long position) {
    return entries == null ? null : entries.findEntry(subkey, position);
  }

  private boolean mayBeAppended(long first, long last) {
    return appended != null
        && last >= appended.getMinPosition()
        && first <= appended.getLastPosition();
  }

  private boolean tryAppend(Text subkey, long position, Text value) {
    if (usesOnlyPages
        || !AppendedEntries.canHold(subkey, value)
        || !pages.endsBefore(position)
        || (removals != null && removals.getLastPosition() >= position)) {
      return false;
    }
    if (appended == null) {
      appended = new AppendedEntries(position, /* holdsRemovals= */ false);
    } else if (!appended.endsBefore(subkey, position)) {
      return false;
    }
    appended.addEntry(subkey, position, value);
    return true;
  }

  /** A complete collection keeps its removals exact, so that it stays complete after a flush. */
  private boolean tryAppendRemoval(Text subkey, long position) {
    if (isComplete()
        || !AppendedEntries.canHold(subkey, NO_VALUE)
        || (appended != null && position >= appended.getLastPosition())
        || (removals != null && !removals.endsBefore(subkey, position))
        || pages.findEntry(subkey, position) != null) {
      return false;
    }
    removals =
        removals == null ? new AppendedEntries(position, /* holdsRemovals= */ true) : removals;
    removals.addEntry(subkey, position, NO_VALUE);
    return true;
  }

  private void replayRemoval(Text subkey, long position) {
    if (findAppendedEntry(appended, subkey, position) != null) {
      moveAppendedEntries();
    }
    if (mayBeStored(position)) {
      putEntry(UNFLUSHED, subkey, position, null);
    } else {
      pages.dropEntry(subkey, position);
    }
  }

  private void replayAppendedEntry(int flags, Text subkey, long position, Text value) {
    if (!tryAppend(subkey, position, value)) {
      putEntry(flags, subkey, position, value);
    }
  }

  /** Precedes a change that only the pages support. */
  private void moveAppendedEntries() {
    AppendedEntries moved = appended;
    if (moved == null) {
      return;
    }
    if (moved.getHeapBytes() > MAX_MOVED_BYTES && moved.tryDropFlushedBlocks()) {
      mirrorsStoredEntries = false;
    }
    moved.visitEntries(
        (flags, subkey, position, value) -> {
          if (pages.findEntry(subkey, position) == null
              && findAppendedEntry(removals, subkey, position) == null) {
            putEntry(flags, subkey, position, value);
          }
        });
    appended = null;
    usesOnlyPages = true;
  }

  private void putEntry(int flags, Text subkey, long position, @Nullable Text value) {
    getWritablePages()
        .putEntry(
            value == null ? flags | REMOVED : flags,
            subkey,
            position,
            value == null ? NO_VALUE : value);
  }

  /** Without stored bounds, an empty collection no longer keeps its key alive. */
  private void removeAllIfEmpty(@Nullable Consumer<Runnable> undoLog) {
    if (mirrorsStoredEntries && hasStoredEntries() && !hasEntryInMemory()) {
      removeRange(Long.MIN_VALUE, Long.MAX_VALUE, undoLog);
    }
  }

  private void applyRangeDeletion(long first, long last, @Nullable List<EntryPage> droppedPages) {
    if (appended != null && mayBeAppended(first, last)) {
      if (first > appended.getMinPosition()) {
        moveAppendedEntries();
      } else if (last < appended.getLastPosition()) {
        appended.removeBelow(last + 1);
      } else {
        appended = null;
      }
    }
    pages.dropRange(first, last, droppedPages);
    if (!hasStoredEntries() || last < minStoredPosition || first > maxStoredPosition) {
      return;
    }
    addUnflushedRange(first, last);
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
}
