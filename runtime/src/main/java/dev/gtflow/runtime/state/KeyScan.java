package dev.gtflow.runtime.state;

import dev.gtflow.runtime.state.SpilledKeyIndex.Entry;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * Visits every key that a store has when the scan starts: first the slots, and then the spilled
 * keys. A key is visited twice only if the store is used or spills meanwhile.
 */
public final class KeyScan {
  private static final int MAX_LOADED_BYTES = 16 << 10;

  private final KeyedStore store;
  private final KeySpiller spiller;

  /** The unvisited keys that were loaded since the start. They are not spilled. */
  private final NavigableSet<Integer> pendingSlots = new TreeSet<>();

  /** The keys that only this scan needs in memory. */
  private final List<Integer> loadedSlots = new ArrayList<>();

  private int nextSlot;
  private long nextHash = Long.MIN_VALUE;

  public KeyScan(KeyedStore store) {
    this.store = store;
    spiller = store.keySpiller;
    spiller.scans.add(this);
  }

  /** Selects the next key only for reading, or returns false at the end. */
  public boolean trySelectNextKey() {
    KeyTable table = store.getTable();
    while (nextSlot < table.getSlotLimit()) {
      if (store.trySelectForReading(nextSlot++)) {
        return true;
      }
    }
    nextSlot = Integer.MAX_VALUE;
    while (!pendingSlots.isEmpty() || nextHash != SpilledKeyIndex.END_HASH) {
      Integer slot = pendingSlots.pollFirst();
      if (slot == null) {
        loadKeys();
      } else if (store.trySelectForReading(slot)) {
        return true;
      }
    }
    close();
    return false;
  }

  public void close() {
    spiller.scans.remove(this);
  }

  boolean isPending(int slot) {
    return pendingSlots.contains(slot);
  }

  void markLoaded(int slot, int hash) {
    if (hash >= nextHash) {
      pendingSlots.add(slot);
    }
  }

  private void loadKeys() {
    spiller.spillSlots(loadedSlots);
    loadedSlots.clear();
    List<Entry> entries = new ArrayList<>();
    long endHash = spiller.index.readEntries(nextHash, entries);
    long maxBytes = store.getUsedBytes() + MAX_LOADED_BYTES;
    for (int hash : entries.stream().map(Entry::hash).toList()) {
      if (store.getUsedBytes() > maxBytes && hash > nextHash) {
        endHash = hash;
        break;
      }
      nextHash = hash;
      Entry entry = spiller.index.takeEntry(hash, each -> each.hash() == hash);
      loadedSlots.add(spiller.loadEntry(Objects.requireNonNull(entry)));
    }
    nextHash = endHash;
  }
}
