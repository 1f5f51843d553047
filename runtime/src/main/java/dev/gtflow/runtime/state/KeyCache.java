package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.format.StateSection.toText;

import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.run.read.Lookup;
import dev.gtflow.runtime.run.read.PagesMissingError;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StoredKeys;
import dev.gtflow.runtime.state.table.KeyTable;
import dev.gtflow.runtime.state.table.SlotSet;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * Makes a store's {@link KeyTable} a cache of its runs. A key is loaded as a whole, apart from the
 * entries of its large collections. It is <em>dirty</em> from its first change until the next
 * flush, and stays in memory meanwhile, also if it is deleted.
 */
final class KeyCache {
  /** Counts a loaded key toward the next checkpoint, before which it cannot be evicted. */
  private static final int LOAD_OVERHEAD_BYTES = 64;

  private static final int FREED_KEY_FILTER_BITS = 1 << 25;

  final List<TimerIndex> timerIndexes = new ArrayList<>();

  /** The unfinished scans, each of which must learn of evictions. */
  final List<KeyScan> scans = new ArrayList<>();

  private final KeyedStore store;
  private final ColumnSet columns;
  private final HeadReader heads;
  private final BitSet dirtySlots = new BitSet();

  /** The slots whose key may have a head in the runs. */
  private final SlotSet storedSlots = new SlotSet();

  /** The dirty slots whose key has no state. */
  private final SlotSet deletedSlots = new SlotSet();

  /** The slots of keys that a batch's lookup has not found, until they are first used. */
  private final SlotSet newSlots = new SlotSet();

  /** The slots that are dirty only because their timers' entries were consumed. */
  private final SlotSet unchangedSlots = new SlotSet();

  private StoredKeys stored;
  private int deletedKeyCount;
  private long unloadedKeyCount;

  /** Whether a key that is not in the table is certainly not in the runs either. */
  private boolean isComplete = true;

  /** Whether a replay inserts keys without loading them, since its updates hold whole heads. */
  private boolean isBlind;

  /** A filter of the keys that a blind replay has freed, whose later updates may be partial. */
  private BitSet freedKeyHashes = new BitSet();

  private long evictionCount;

  KeyCache(KeyedStore store, ColumnSet columns, StoredKeys stored) {
    this.store = store;
    this.columns = columns;
    heads = new HeadReader(store);
    this.stored = stored;
  }

  StoredKeys getStoredKeys() {
    return stored;
  }

  /** Starts the blind replay of a tail, over runs that have gained all keys of its task. */
  void beginRestore(StoredKeys restored) {
    stored = restored;
    restored.dropRetiredColumns();
    isComplete = restored.runs().isEmpty();
    timerIndexes.forEach(index -> index.restoreIndex(restored));
    store.hasState(ReservedKeys.TASK_STATE.getArray());
    isBlind = true;
  }

  void finishRestore(long keyCount) {
    isBlind = false;
    freedKeyHashes = new BitSet();
    unloadedKeyCount = Math.max(0, keyCount - (store.getTable().getKeyCount() - deletedKeyCount));
  }

  long getKeyCount() {
    return store.getTable().getKeyCount() - deletedKeyCount + unloadedKeyCount;
  }

  int getDeletedKeyCount() {
    return deletedKeyCount;
  }

  StateMeter getMeter() {
    return store.getLog().getMeter();
  }

  long getEvictionCount() {
    return evictionCount;
  }

  boolean isBlind() {
    return isBlind;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Records that all stored keys have been loaded. */
  void markComplete() {
    isComplete = true;
  }

  BitSet getDirtySlots() {
    return dirtySlots;
  }

  boolean isStored(int slot) {
    return storedSlots.contains(slot);
  }

  /** Fills the slot of a key that was just inserted, and returns false if the runs lack it. */
  boolean tryLoadKey(int slot, Text key) {
    if (isComplete) {
      return false;
    } else if (isBlind && !freedKeyHashes.get(hashKey(key)) && !ReservedKeys.isReplicated(key)) {
      // Another predecessor may have had other content for a replicated key.
      storedSlots.add(slot);
      return false;
    }
    getMeter().countMisses(1);
    Lookup lookup = stored.createHeadLookup(key);
    stored.runs().lookUp(lookup);
    if (lookup.isFound()) {
      loadHead(slot, lookup);
    }
    return lookup.isFound();
  }

  /** Returns whether this is the first use of a key that {@link #loadKeys} has not found. */
  boolean takeNewFlag(int slot) {
    boolean isNew = newSlots.contains(slot);
    newSlots.remove(slot);
    return isNew;
  }

  /**
   * Returns the slots of {@code keys}, and loads the missing ones with parallel reads. A key
   * without state gets an empty slot, which the next section frees.
   */
  int[] loadKeys(List<Text> keys) {
    int[] slots = new int[keys.size()];
    List<Lookup> lookups = new ArrayList<>();
    List<Integer> missingSlots = new ArrayList<>();
    for (int index = 0; index < slots.length; index++) {
      int result = store.insertKey(keys.get(index));
      slots[index] = result < 0 ? ~result : result;
      if (result < 0) {
        missingSlots.add(~result);
        if (!isComplete) {
          lookups.add(stored.createHeadLookup(keys.get(index)));
        }
      }
    }
    if (lookups.isEmpty()) {
      missingSlots.forEach(this::markNew);
    } else {
      stored.runs().runTransfer(() -> fillSlots(missingSlots, lookups));
    }
    return slots;
  }

  private void fillSlots(List<Integer> missingSlots, List<Lookup> lookups) {
    try {
      stored.runs().lookUp(lookups);
    } catch (PagesMissingError e) {
      missingSlots.forEach(store.getTable()::remove);
      throw e;
    }
    getMeter().countMisses(lookups.size());
    for (int index = 0; index < missingSlots.size(); index++) {
      int slot = missingSlots.get(index);
      if (lookups.get(index).isFound()) {
        loadHead(slot, lookups.get(index));
      } else {
        markNew(slot);
      }
    }
  }

  private void markNew(int slot) {
    newSlots.add(slot);
    store.getWriter().markSelected(slot);
  }

  /** Loads a key that is not in memory, without a change. Returns its slot, or -1 if it is new. */
  int loadStoredKey(Text key) {
    if (isComplete) {
      return -1;
    }
    Lookup lookup = stored.createHeadLookup(key);
    stored.runs().lookUp(lookup);
    if (!lookup.isFound()) {
      return -1;
    }
    int slot = ~store.insertKey(key);
    readHead(slot, lookup.getValue(), lookup.getSchema());
    return slot;
  }

  /** Returns the slot of a scanned key, or its complement if this has loaded it. */
  int loadScannedKey(EntryCursor head) {
    int result = store.insertKey(toText(head.getKey()));
    if (result < 0) {
      readHead(~result, head.getValue(), head.getSchema());
    }
    return result;
  }

  /** Follows a change that a section holds, and precedes any {@link #releaseEmptySlot}. */
  void markDirty(int slot) {
    dirtySlots.set(slot);
    unchangedSlots.remove(slot);
    newSlots.remove(slot);
    if (deletedSlots.contains(slot) && !columns.isEmpty(slot)) {
      deletedSlots.remove(slot);
      deletedKeyCount--;
    }
  }

  /** Makes the next flush write the key's timers to their indexes again. */
  void markUnindexed(int slot) {
    if (!dirtySlots.get(slot)) {
      dirtySlots.set(slot);
      unchangedSlots.add(slot);
    }
  }

  /** Returns whether a dirty key has no change in the log. */
  boolean isUnchanged(int slot) {
    return unchangedSlots.contains(slot);
  }

  /** Frees the slot of a key without state, unless the next flush must delete that key. */
  void releaseEmptySlot(int slot) {
    if (!storedSlots.contains(slot)) {
      removeKey(slot);
    } else if (!deletedSlots.contains(slot)) {
      dirtySlots.set(slot);
      deletedSlots.add(slot);
      deletedKeyCount++;
    }
  }

  /** Follows a flush of the slot. It frees a deleted key. */
  void markFlushed(int slot) {
    unchangedSlots.remove(slot);
    if (columns.isEmpty(slot)) {
      removeKey(slot);
    } else {
      storedSlots.add(slot);
    }
  }

  /** Returns whether the runs hold the slot's key as it is, and nothing else needs it in memory. */
  boolean canEvictKey(int slot) {
    return !dirtySlots.get(slot)
        && store.getTable().isOccupied(slot)
        && !store.getWriter().isSelected(slot);
  }

  /** A pinned key holds state of the whole task, which is read without selecting it. */
  boolean isPinned(int slot) {
    for (CellColumn column : columns.cellColumns) {
      if (column.pinsKey(slot)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the keys that hold a count of the whole task. */
  List<byte[]> listCountingKeys() {
    List<byte[]> keys = new ArrayList<>();
    for (CellColumn column : columns.cellColumns) {
      if (column instanceof CountColumn count) {
        count.getSlots().forEach(slot -> keys.add(store.getTable().getKey(slot).toByteArray()));
      }
    }
    return keys;
  }

  void evictKey(int slot) {
    if (storedSlots.contains(slot)) {
      isComplete = false;
      evictionCount++;
      unloadedKeyCount++;
    }
    for (CellColumn column : columns.cellColumns) {
      column.addToTotal(slot, 1);
    }
    removeKey(slot);
  }

  private void removeKey(int slot) {
    if (isBlind && storedSlots.contains(slot)) {
      freedKeyHashes.set(hashKey(store.getTable().getKey(slot)));
    }
    store.getReader().detachSlot(slot);
    for (RowColumn<?> column : columns.rowColumns) {
      column.discard(slot);
    }
    for (CellColumn column : columns.cellColumns) {
      column.discard(slot);
    }
    for (TimerIndex index : timerIndexes) {
      index.updateSlot(slot);
    }
    for (KeyScan scan : scans) {
      scan.markFreed(slot);
    }
    deletedKeyCount -= deletedSlots.contains(slot) ? 1 : 0;
    deletedSlots.remove(slot);
    storedSlots.remove(slot);
    unchangedSlots.remove(slot);
    newSlots.remove(slot);
    if (dirtySlots.get(slot)) {
      dirtySlots.clear(slot);
    }
    store.getWriter().markFreed(slot);
    store.getTable().remove(slot);
  }

  private int hashKey(Text key) {
    return store.hashBytes(key) & (FREED_KEY_FILTER_BITS - 1);
  }

  private void loadHead(int slot, Lookup found) {
    readHead(slot, found.getValue(), found.getSchema());
    store.countChangedBytes(LOAD_OVERHEAD_BYTES + found.getValue().length());
  }

  private void readHead(int slot, Bytes head, int schemaNumber) {
    heads.loadHead(stored, slot, head, schemaNumber);
    for (TimerIndex index : timerIndexes) {
      index.updateSlot(slot);
    }
    storedSlots.add(slot);
    unloadedKeyCount = Math.max(0, unloadedKeyCount - 1);
    store.getWriter().markLoaded(slot);
    if (columns.isEmpty(slot)) {
      // It had only columns that an upgrade has removed.
      releaseEmptySlot(slot);
    }
  }
}
