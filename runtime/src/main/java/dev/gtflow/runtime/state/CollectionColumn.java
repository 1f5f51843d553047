package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.collection.EntryScan;
import dev.gtflow.runtime.collection.LargeCollection;
import dev.gtflow.runtime.collection.StoredEntries;
import dev.gtflow.runtime.collection.Subkeys;
import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.state.table.SlotArray;
import dev.gtflow.runtime.state.table.SlotSet;
import java.util.BitSet;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** A {@link LargeCollection} for each key that has one. Methods without a slot use the selected. */
final class CollectionColumn extends CellColumn implements ConvertibleColumn {
  /** Appended to the name of a map or list state, it names the column of its large collections. */
  static final String NAME_SUFFIX = "#large";

  /** Reading a map of this size takes hardly longer than reading one of its entries. */
  private static final int MAX_LOADED_ENTRY_COUNT = 1024;

  private static final int MAX_LOADED_BYTES = 64 << 10;

  /** With larger values, a page holds so few entries that loading a map takes many reads. */
  private static final int MAX_LOADED_VALUE_BYTES = 256;

  private static final int MAX_READ_AHEAD_BYTES = 256 << 10;

  /** With free memory, a column's lists may together read this fraction of the limit ahead. */
  private static final int READ_AHEAD_DIVISOR = 8;

  /** With free memory, each list may read this much ahead, which takes one page. */
  private static final int MIN_READ_AHEAD_BYTES = 4 << 10;

  /** Otherwise they may read this fraction of their store's size ahead. */
  private static final int SCARCE_READ_AHEAD_DIVISOR = 4;

  /** An eviction spares twice that fraction, since the store's size varies. */
  private static final int RETAINED_READ_AHEAD_DIVISOR = SCARCE_READ_AHEAD_DIVISOR / 2;

  private final SlotArray<LargeCollection> cells = new SlotArray<>();
  private final byte[] indexBuffer = new byte[Long.BYTES];
  private final Consumer<Runnable> undoLog;
  private int changeCount;
  private int cellCount;

  /** The slots whose collection may have entries in memory that runs hold too. */
  private final BitSet cachingSlots = new BitSet();

  /** The slots whose entries were read since {@link #evictEntries} has passed them. */
  private final SlotSet readSlots = new SlotSet();

  private int nextEvictedSlot;
  private long unflushedEntryBytes;
  private boolean hasFilters;
  private int lastFoundValueBytes;

  /** A map's puts since the last flush, and those of them that were not above all entries. */
  private long putCount;

  private long unorderedPutCount;

  /** Whether few puts before the last flush were unordered, so that bounds can replace filters. */
  private boolean isAscending;

  /** The stored entries of the selected key. */
  private final StoredEntries stored;

  CollectionColumn(KeyedStore store, String name) {
    super(store);
    stored =
        new StoredEntries() {
          @Override
          public @Nullable Text findValue(Text subkey) {
            return store.getStoredEntries(name).findValue(subkey);
          }

          @Override
          public void scanPage(Text subkey, BiPredicate<Text, Text> visitor) {
            store.getStoredEntries(name).scanPage(subkey, visitor);
          }

          @Override
          public void scanEntries(Text from, long lastPosition, BiPredicate<Text, Text> visitor) {
            store.getStoredEntries(name).scanEntries(from, lastPosition, visitor);
          }
        };
    undoLog = this::addUndoAction;
  }

  /** Returns a view that is valid until the next change. */
  @Nullable Text findValue(Text subkey) {
    LargeCollection cell = cells.get(store.currentSlot);
    if (cell == null) {
      return null;
    }
    long previousBytes = cell.getHeapBytes();
    try {
      if (cell.size > 0
          && cell.size <= MAX_LOADED_ENTRY_COUNT
          && lastFoundValueBytes <= MAX_LOADED_VALUE_BYTES
          && cell.needsRead(subkey)) {
        cell.tryLoadEntries(stored, MAX_LOADED_BYTES);
      }
      Text value = cell.findValue(subkey, stored);
      lastFoundValueBytes = value == null ? lastFoundValueBytes : value.getLength();
      return value;
    } finally {
      finishRead(cell, previousBytes);
    }
  }

  /** Returns the entry count of a map or list. */
  long getSize() {
    LargeCollection cell = cells.get(store.currentSlot);
    return cell == null ? 0 : cell.size;
  }

  long getFirstIndex() {
    LargeCollection cell = cells.get(store.currentSlot);
    return cell == null ? 0 : cell.firstIndex;
  }

  /** Returns by how much the size of a map may be too high: its changes that read no entry. */
  private long getSizeError() {
    return getFirstIndex();
  }

  /** Returns the first element of a list that is not empty. */
  Text getFirstElement() {
    LargeCollection cell = getOrCreateCell(store.currentSlot);
    long previousBytes = cell.getHeapBytes();
    try {
      Text element =
          cell.findValueInOrder(createSubkey(cell.firstIndex), stored, computeMaxReadAheadBytes());
      return Objects.requireNonNull(element, "the runs lack an element of a list");
    } finally {
      finishRead(cell, previousBytes);
    }
  }

  void appendElement(Text element) {
    putElement(getFirstIndex() + getSize(), element);
    setBounds(getFirstIndex(), getSize() + 1);
  }

  void removeFirstElement() {
    removeRange(Long.MIN_VALUE, getFirstIndex());
    setBounds(getFirstIndex() + 1, getSize() - 1);
  }

  /** {@link #setBounds} must follow. */
  void putElement(long index, Text element) {
    appendEntry(createSubkey(index), element);
  }

  /**
   * Sets or removes an entry of a map. It looks up no stored entry, so the size may be too high
   * unless {@link #findValue} has preceded it.
   */
  void putCountedEntry(Text subkey, @Nullable Text value) {
    LargeCollection cell = cells.get(store.currentSlot);
    if (value != null && tryAppendCountedEntry(cell, subkey, value)) {
      return;
    }
    if (cell != null && cell.needsRead(subkey)) {
      putMapEntry(cell, subkey, value);
      long size = getSize() + (value == null ? 0 : 1);
      setBounds(Math.min(size, getSizeError() + 1), size);
    } else {
      boolean wasPresent = cell != null && cell.findValue(subkey, stored) != null;
      if (!wasPresent && value == null) {
        return;
      }
      putMapEntry(cell, subkey, value);
      if (wasPresent != (value != null)) {
        setBounds(getSizeError(), getSize() + (wasPresent ? -1 : 1));
      }
    }
    if (value == null
        && cell != null
        && getSize() <= getSizeError()
        && !cell.hasEntryInMemory()
        && findFirstEntry() == null) {
      clear();
    }
  }

  /** Gives the runs filters of this column's subkeys, unless its puts ascend. */
  void filterSubkeys() {
    hasFilters = true;
  }

  /** Sets a list's first index or a map's size error, and the size. */
  void setBounds(long firstIndex, long size) {
    LargeCollection cell = cells.get(store.currentSlot);
    if (cell == null) {
      return;
    }
    if (store.isInTransaction()) {
      long previousFirstIndex = cell.firstIndex;
      long previousSize = cell.size;
      store.addUndoAction(() -> applyBounds(cell, previousFirstIndex, previousSize));
    }
    applyBounds(cell, size == 0 ? 0 : firstIndex, size);
    if (size == 0) {
      removeRange(Long.MIN_VALUE, Long.MAX_VALUE);
    }
  }

  void clear() {
    setBounds(0, 0);
  }

  void visitEntries(BiConsumer<Text, Text> visitor) {
    EntryScan scan = createScan(Long.MIN_VALUE, Long.MAX_VALUE);
    for (EntryScan.Entry entry = scan.readNext(); entry != null; entry = scan.readNext()) {
      visitor.accept(entry.subkey(), entry.value());
    }
  }

  EntryScan createScan(long firstPosition, long lastPosition) {
    readSlots.add(store.currentSlot);
    LargeCollection cell = cells.get(store.currentSlot);
    return new EntryScan(
        cell == null ? new LargeCollection() : cell, stored, firstPosition, lastPosition);
  }

  /** Sets an entry, or removes it if {@code value} is null. */
  void putEntry(Text subkey, @Nullable Text value) {
    LargeCollection cell = getOrCreateCell(store.currentSlot);
    long previousBytes = cell.getHeapBytes();
    cell.putEntry(subkey, value, findUndoLog());
    finishChange(cell, previousBytes);
    store.countChangedBytes(subkey.getLength() + (value == null ? 0 : value.getLength()));
  }

  /** Sets an entry that is probably above all others. */
  void appendEntry(Text subkey, Text value) {
    if (store.isInTransaction()) {
      putEntry(subkey, value);
      return;
    }
    LargeCollection cell = getOrCreateCell(store.currentSlot);
    long previousBytes = cell.getHeapBytes();
    cell.appendEntry(subkey, value);
    finishChange(cell, previousBytes);
    store.countChangedBytes(subkey.getLength() + value.getLength());
  }

  void removeRange(long firstPosition, long lastPosition) {
    LargeCollection cell = cells.get(store.currentSlot);
    if (cell != null && firstPosition <= lastPosition) {
      long previousBytes = cell.getHeapBytes();
      cell.removeRange(firstPosition, lastPosition, findUndoLog());
      finishChange(cell, previousBytes);
    }
  }

  /** Returns the first entry. Later scans skip the removed entries that this one has passed. */
  EntryScan.@Nullable Entry findFirstEntry() {
    LargeCollection cell = cells.get(store.currentSlot);
    if (cell == null || !cell.mayHaveEntries()) {
      return null;
    }
    EntryScan.Entry first = createScan(Long.MIN_VALUE, Long.MAX_VALUE).readNext();
    if (first == null) {
      removeRange(Long.MIN_VALUE, Long.MAX_VALUE);
    } else if (cell.hasStoredPositionBelow(first.getPosition())) {
      removeRange(Long.MIN_VALUE, first.getPosition() - 1);
    }
    return first;
  }

  void importEntry(int slot, Text subkey, Text value) {
    LargeCollection cell = getOrCreateCell(slot);
    long previousBytes = cell.getHeapBytes();
    cell.importEntry(subkey, value);
    finishUpdate(slot, cell, previousBytes);
  }

  boolean needsOwnEntries(int slot, int maxInlineBytes) {
    LargeCollection cell = cells.get(slot);
    return cell != null && cell.needsOwnEntries(maxInlineBytes);
  }

  /** Writes this column's part of a head. If it {@link #needsOwnEntries}, those must follow. */
  void writeHead(int slot, int maxInlineBytes, Encoder encoder) {
    if (needsOwnEntries(slot, maxInlineBytes)) {
      getOrCreateCell(slot).writeFlushedUpdate(encoder);
    } else {
      writeUpdate(slot, /* isFull= */ true, encoder);
    }
  }

  void flushEntries(int slot, StoredEntries.Writer writer) {
    LargeCollection cell = getOrCreateCell(slot);
    long previousBytes = cell.getHeapBytes();
    if (hasFilters && !isAscending) {
      writer.filterSubkeys();
    }
    cell.flushEntries(writer);
    cachingSlots.set(slot);
    finishUpdate(slot, cell, previousBytes);
  }

  /**
   * Frees entries that runs hold, until the store uses at most {@code targetBytes}. It visits each
   * collection at most once, and spares those that were read since the previous visit.
   */
  @Override
  void evictEntries(long targetBytes) {
    long maxRetainedBytes =
        store.getUsedBytes() / RETAINED_READ_AHEAD_DIVISOR / Math.max(1, cellCount);
    for (int remaining = cachingSlots.cardinality();
        remaining > 0 && store.getUsedBytes() > targetBytes;
        remaining--) {
      int slot = cachingSlots.nextSetBit(nextEvictedSlot);
      slot = slot < 0 ? cachingSlots.nextSetBit(0) : slot;
      nextEvictedSlot = slot + 1;
      LargeCollection cell = cells.get(slot);
      if (cell == null) {
        cachingSlots.clear(slot);
      } else if (readSlots.contains(slot)) {
        readSlots.remove(slot);
      } else if (!hasChanges(slot)) {
        cachingSlots.clear(slot);
        long previousBytes = cell.getHeapBytes();
        cell.evictEntries(maxRetainedBytes);
        store.account.addBytes(cell.getHeapBytes() - previousBytes);
      }
    }
  }

  @Override
  long getUnflushedEntryBytes() {
    return unflushedEntryBytes;
  }

  @Override
  void recordFlush() {
    isAscending = putCount == 0 ? isAscending : unorderedPutCount < putCount / 4;
    putCount = 0;
    unorderedPutCount = 0;
    unflushedEntryBytes = 0;
  }

  /** Prefetches only if a good share of the previous batch has changed this column. */
  @Override
  long prefetchCells(int[] slots, int slotCount) {
    boolean isUsed = changeCount > slotCount / 4;
    changeCount = 0;
    return isUsed ? prefetchChanges(slots, slotCount) : 0;
  }

  @Override
  long prefetchChanges(int[] slots, int slotCount) {
    long bits = 0;
    for (int depth = 0, endDepth = 2; depth < endDepth; depth++) {
      for (int index = 0; index < slotCount; index++) {
        LargeCollection cell = cells.get(slots[index]);
        if (cell != null) {
          bits += cell.prefetch(depth);
          endDepth = depth == 1 ? Math.max(endDepth, cell.getPrefetchDepth()) : endDepth;
        }
      }
    }
    return bits;
  }

  /** An empty collection may still have range deletions. */
  @Override
  boolean hasContent(int slot) {
    return cells.contains(slot);
  }

  @Override
  void trimSlots(int slotLimit) {
    cells.trim(slotLimit);
  }

  boolean hasCell(int slot) {
    return cells.contains(slot);
  }

  /** See {@link SlotArray#recordUsedSlots}. */
  void recordUsedSlots(SlotSet slots) {
    cells.recordUsedSlots(slots);
  }

  @Override
  public boolean isEmpty(int slot) {
    LargeCollection cell = cells.get(slot);
    return cell == null || !cell.mayHaveEntries();
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    LargeCollection cell = getOrCreateCell(slot);
    long previousBytes = cell.getHeapBytes();
    cell.writeUpdate(isFull, encoder);
    finishUpdate(slot, cell, previousBytes);
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    readConvertedUpdate(slot, decoder, UnaryOperator.identity());
  }

  @Override
  public void readConvertedUpdate(int slot, Decoder decoder, UnaryOperator<Text> converter) {
    LargeCollection cell = getOrCreateCell(slot);
    long previousBytes = cell.getHeapBytes();
    addToTotal(slot, -1);
    cell.readUpdate(decoder, converter);
    addToTotal(slot, 1);
    finishUpdate(slot, cell, previousBytes);
  }

  @Override
  public void addToTotal(int slot, int sign) {
    LargeCollection cell = cells.get(slot);
    addToTotalSize(cell == null ? 0 : sign * cell.size);
  }

  @Override
  public void discard(int slot) {
    LargeCollection cell = cells.get(slot);
    if (cell != null) {
      addToTotal(slot, -1);
      store.account.addBytes(-cell.getHeapBytes());
      cells.set(slot, null);
      cellCount--;
    }
  }

  private boolean tryAppendCountedEntry(@Nullable LargeCollection cell, Text subkey, Text value) {
    putCount++;
    if (cell != null && !cell.endsBefore(Subkeys.getPosition(subkey))) {
      unorderedPutCount++;
      return false;
    }
    if (isAscending) {
      appendEntry(subkey, value);
    } else {
      putEntry(subkey, value);
    }
    setBounds(getSizeError(), getSize() + 1);
    return true;
  }

  private void putMapEntry(@Nullable LargeCollection cell, Text subkey, @Nullable Text value) {
    if (cell == null || value != null || !isAscending || store.isInTransaction()) {
      putEntry(subkey, value);
      return;
    }
    long previousBytes = cell.getHeapBytes();
    cell.appendRemoval(subkey);
    finishChange(cell, previousBytes);
    store.countChangedBytes(subkey.getLength());
  }

  private LargeCollection getOrCreateCell(int slot) {
    LargeCollection cell = cells.get(slot);
    if (cell == null) {
      cell = new LargeCollection();
      cells.set(slot, cell);
      cellCount++;
      store.account.addBytes(cell.getHeapBytes());
    }
    return cell;
  }

  /** More than an eviction spares would be dropped before the list has used it. */
  private long computeMaxReadAheadBytes() {
    StateMemory memory = store.getNodeMemory();
    long listBytes =
        store.account.isNodeUnderPressure()
            ? Math.max(memory.getAllowanceBytes(), store.getUsedBytes() / SCARCE_READ_AHEAD_DIVISOR)
                / cellCount
            : Math.max(
                MIN_READ_AHEAD_BYTES, memory.getLimitBytes() / READ_AHEAD_DIVISOR / cellCount);
    return Math.min(MAX_READ_AHEAD_BYTES, listBytes);
  }

  private void finishChange(LargeCollection cell, long previousBytes) {
    long addedBytes = cell.getHeapBytes() - previousBytes;
    store.account.addBytes(addedBytes);
    unflushedEntryBytes += addedBytes;
    changeCount++;
    if (store.getReader().isReading()) {
      activate();
    } else {
      markChanged(store.currentSlot);
    }
  }

  /** What a read has loaded cannot be evicted before the next checkpoint. */
  private void finishRead(LargeCollection cell, long previousBytes) {
    long addedBytes = cell.getHeapBytes() - previousBytes;
    readSlots.add(store.currentSlot);
    if (addedBytes != 0) {
      cachingSlots.set(store.currentSlot);
      store.account.addBytes(addedBytes);
      store.countChangedBytes((int) Math.max(0, addedBytes));
    }
  }

  private void applyBounds(LargeCollection cell, long firstIndex, long size) {
    addToTotalSize(size - cell.size);
    cell.firstIndex = firstIndex;
    cell.size = size;
  }

  /** Returns a view that is valid until the next call. */
  private Text createSubkey(long index) {
    Subkeys.setPosition(indexBuffer, 0, index);
    return Text.wrap(indexBuffer, 0, Long.BYTES);
  }

  private void finishUpdate(int slot, LargeCollection cell, long previousBytes) {
    store.account.addBytes(cell.getHeapBytes() - previousBytes);
    if (!cell.mayHaveEntries() && !cell.usesRuns()) {
      discard(slot);
    }
  }

  private @Nullable Consumer<Runnable> findUndoLog() {
    return store.isInTransaction() ? undoLog : null;
  }

  private void addUndoAction(Runnable action) {
    LargeCollection cell = getOrCreateCell(store.currentSlot);
    store.addUndoAction(
        () -> {
          long previousBytes = cell.getHeapBytes();
          action.run();
          store.account.addBytes(cell.getHeapBytes() - previousBytes);
        });
  }
}
