package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.collection.EntryScan;
import dev.gtflow.runtime.collection.LargeCollection;
import dev.gtflow.runtime.collection.StoredEntries;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A {@link LargeCollection} for each key that has one. Methods without a slot use the selected. */
final class CollectionColumn extends UpdatedColumn {
  private final SlotArray<LargeCollection> cells = new SlotArray<>();
  private final AtomicLong totalSize = new AtomicLong();
  private final Consumer<Runnable> undoLog;

  /** The spilling store has no runs. */
  private final StoredEntries stored =
      new StoredEntries() {
        @Override
        public @Nullable Text findValue(Text subkey) {
          return null;
        }

        @Override
        public void scanEntries(Text from, long lastPosition, BiPredicate<Text, Text> visitor) {}
      };

  CollectionColumn(KeyedStore store) {
    super(store);
    undoLog = this::addUndoAction;
  }

  /** Returns a view that is valid until the next change. */
  @Nullable Text findValue(Text subkey) {
    LargeCollection cell = cells.get(store.currentSlot);
    return cell == null ? null : cell.findValue(subkey, stored);
  }

  EntryScan createScan(long firstPosition, long lastPosition) {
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
    LargeCollection cell = getOrCreateCell(slot);
    long previousBytes = cell.getHeapBytes();
    addToTotal(slot, -1);
    cell.readUpdate(decoder);
    addToTotal(slot, 1);
    finishUpdate(slot, cell, previousBytes);
  }

  @Override
  public void addToTotal(int slot, int sign) {
    LargeCollection cell = cells.get(slot);
    totalSize.setOpaque(totalSize.getPlain() + (cell == null ? 0 : sign * cell.size));
  }

  @Override
  public void discard(int slot) {
    LargeCollection cell = cells.get(slot);
    if (cell != null) {
      addToTotal(slot, -1);
      store.account.addBytes(-cell.getHeapBytes());
      cells.set(slot, null);
    }
  }

  @Override
  boolean canSpillKey(int slot) {
    return true;
  }

  private LargeCollection getOrCreateCell(int slot) {
    LargeCollection cell = cells.get(slot);
    if (cell == null) {
      cell = new LargeCollection();
      cells.set(slot, cell);
      store.account.addBytes(cell.getHeapBytes());
    }
    return cell;
  }

  private void finishChange(LargeCollection cell, long previousBytes) {
    store.account.addBytes(cell.getHeapBytes() - previousBytes);
    markChanged(store.currentSlot);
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
