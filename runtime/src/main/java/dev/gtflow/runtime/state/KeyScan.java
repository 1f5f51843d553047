package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.range.HashRange;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.state.format.ColumnIds;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.table.SlotSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Visits every key that a store has when the scan starts: first the slots, and then the runs. A key
 * is visited twice only if the store evicts it meanwhile.
 */
public final class KeyScan {
  private static final int NO_SLOT = -1;

  private final KeyedStore store;
  private final KeyCache cache;
  private final HashRange storedHashes;
  private final Predicate<Text> isVisited;
  private final SlotSet visitedSlots = new SlotSet();
  private int nextSlot;

  /** Null while the scan visits slots. */
  private @Nullable EntryCursor cursor;

  /** The key that only this scan needs in memory. */
  private int loadedSlot = NO_SLOT;

  private final long startEvictionCount;
  private final boolean wasComplete;

  public KeyScan(KeyedStore store) {
    this(store, store.cache.getStoredKeys().runs().getRange(), key -> true);
  }

  private KeyScan(KeyedStore store, HashRange storedHashes, Predicate<Text> isVisited) {
    this.store = store;
    this.isVisited = isVisited;
    this.storedHashes = storedHashes;
    cache = store.cache;
    startEvictionCount = cache.getEvictionCount();
    wasComplete = cache.isComplete();
    cache.scans.add(this);
  }

  /** Visits the keys of which each task has a copy, and reads only the runs' first hash. */
  public static KeyScan ofReplicatedKeys(KeyedStore store) {
    return new KeyScan(
        store, store.cache.getStoredKeys().getReservedHashes(), ReservedKeys::isReplicated);
  }

  /** Selects the next key only for reading, or returns false at the end. */
  public boolean trySelectNextKey() {
    while (cursor == null && nextSlot < store.getTable().getSlotLimit()) {
      if (store.trySelectForReading(nextSlot++) && isSelectedKeyVisited()) {
        visitedSlots.add(store.currentSlot);
        return true;
      }
    }
    boolean isFound =
        !(wasComplete && cache.getEvictionCount() == startEvictionCount) && trySelectStoredKey();
    if (!isFound) {
      close();
    }
    return isFound;
  }

  public void close() {
    cache.scans.remove(this);
  }

  void markFreed(int slot) {
    visitedSlots.remove(slot);
    loadedSlot = slot == loadedSlot ? NO_SLOT : loadedSlot;
  }

  private boolean trySelectStoredKey() {
    if (loadedSlot != NO_SLOT && cache.canEvictKey(loadedSlot) && !cache.isPinned(loadedSlot)) {
      cache.evictKey(loadedSlot);
    }
    loadedSlot = NO_SLOT;
    if (cursor == null) {
      cursor = cache.getStoredKeys().runs().openScan(storedHashes);
    }
    while (cursor.next()) {
      cursor.skipKey();
      if (cursor.getColumn() == ColumnIds.HEAD) {
        int result = cache.loadScannedKey(cursor);
        int slot = result < 0 ? ~result : result;
        store.trySelectForReading(slot);
        if (!visitedSlots.contains(slot) && isSelectedKeyVisited()) {
          loadedSlot = result < 0 ? slot : NO_SLOT;
          return true;
        }
      }
    }
    return false;
  }

  private boolean isSelectedKeyVisited() {
    return !store.isSelectedKeyEmpty() && isVisited.test(store.getCurrentKey());
  }
}
