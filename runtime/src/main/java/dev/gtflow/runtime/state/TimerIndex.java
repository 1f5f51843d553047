package dev.gtflow.runtime.state;

import static dev.gtflow.runtime.state.format.StateSection.toBytes;
import static dev.gtflow.runtime.state.format.StateSection.toText;

import dev.gtflow.api.codec.Text;
import dev.gtflow.protocol.wire.Bytes;
import dev.gtflow.runtime.collection.Subkeys;
import dev.gtflow.runtime.run.read.EntryCursor;
import dev.gtflow.runtime.state.format.ReservedKeys;
import dev.gtflow.runtime.state.format.StoredKeys;
import dev.gtflow.runtime.state.format.TimerChanges;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The stored deadlines of one timer, as entries (deadline, key) under {@link
 * ReservedKeys#TIMER_INDEX}. Every key that is not in memory has its entry. Consuming an entry
 * loads its key, which is then dirty, so the next flush can delete all consumed entries and write
 * those that still hold again.
 *
 * <p>A replay does not read a key's stored deadline, so it may leave an obsolete entry. That costs
 * one lookup when it is consumed.
 */
final class TimerIndex {

  private static final long NONE = Long.MAX_VALUE;
  private static final int ENTRIES_PER_READ = 64;

  final String columnName;
  final SlotTimer timer;

  private final KeyCache cache;

  /** For each slot, the deadline of its entry. It is stored XOR {@link #NONE}, so 0 means none. */
  private long[] indexedDeadlines = new long[0];

  /** No entry that has not been consumed is earlier. */
  private long firstDeadline = NONE;

  /** The subkey below which all entries have been consumed since the last flush; null for all. */
  private @Nullable Bytes consumedEnd = Bytes.EMPTY;

  TimerIndex(KeyCache cache, String columnName, SlotTimer timer) {
    this.cache = cache;
    this.columnName = columnName;
    this.timer = timer;
  }

  /**
   * Reports no entry until a replay has ended. A shared import still adds entries, which a flush
   * would delete as consumed, and the replay assumes that no key is loaded.
   */
  long getFirstDeadline() {
    return cache.isBlind() ? NONE : firstDeadline;
  }

  /** Follows the opening of restored runs. */
  void restoreIndex(StoredKeys stored) {
    boolean hasEntries = stored.runs().sumColumnBytes(stored.ids().getId(columnName)) > 0;
    firstDeadline = hasEntries ? Long.MIN_VALUE : NONE;
    // A further predecessor's entries may lie among the consumed ones, so none may be deleted.
    consumedEnd = Bytes.EMPTY;
  }

  /** Loads the keys of the earliest entries. */
  void consumeEntries() {
    StoredKeys stored = cache.getStoredKeys();
    List<Text> keys = new ArrayList<>();
    long[] deadlines = new long[ENTRIES_PER_READ];
    EntryCursor cursor =
        stored
            .runs()
            .openCursor(
                stored.computeHash(ReservedKeys.TIMER_INDEX),
                toBytes(ReservedKeys.TIMER_INDEX),
                stored.ids().getId(columnName),
                consumedEnd == null ? Bytes.EMPTY : consumedEnd,
                null);
    consumedEnd = null;
    firstDeadline = NONE;
    while (consumedEnd == null && cursor.next()) {
      Text subkey = toText(Bytes.wrap(cursor.getSubkey().toArray()));
      if (keys.size() == ENTRIES_PER_READ) {
        consumedEnd = toBytes(subkey);
        firstDeadline = Subkeys.getPosition(subkey);
      } else {
        deadlines[keys.size()] = Subkeys.getPosition(subkey);
        keys.add(subkey.slice(Long.BYTES, subkey.getLength()));
      }
    }
    cache.getMeter().countAccesses(keys.size());
    int[] slots = cache.loadKeys(keys);
    for (int index = 0; index < slots.length; index++) {
      if (getIndexedDeadline(slots[index]) == deadlines[index]) {
        setIndexedDeadline(slots[index], NONE);
        cache.markUnindexed(slots[index]);
      }
    }
  }

  /** Follows the loading of a key, or the eviction that frees its slot. */
  void updateSlot(int slot) {
    timer.updateQueue(slot);
    setIndexedDeadline(slot, timer.getDeadline(slot));
  }

  /**
   * Returns the entries that a flush must write for {@code dirtySlots}, and counts them as written.
   */
  TimerChanges takeChanges(BitSet dirtySlots, KeyTable table) {
    TimerChanges changes = new TimerChanges(consumedEnd);
    consumedEnd = Bytes.EMPTY;
    for (int slot = dirtySlots.nextSetBit(0); slot >= 0; slot = dirtySlots.nextSetBit(slot + 1)) {
      long indexed = getIndexedDeadline(slot);
      long deadline = timer.getDeadline(slot);
      if (indexed != deadline) {
        if (indexed != NONE) {
          changes.addEntry(indexed, table.getKey(slot), /* isDeletion= */ true);
        }
        if (deadline != NONE) {
          changes.addEntry(deadline, table.getKey(slot), /* isDeletion= */ false);
        }
        setIndexedDeadline(slot, deadline);
        firstDeadline = Math.min(firstDeadline, deadline);
      }
    }
    return changes;
  }

  void trimSlots(int slotLimit) {
    timer.trimSlots(slotLimit);
    indexedDeadlines =
        Arrays.copyOf(indexedDeadlines, Math.min(slotLimit, indexedDeadlines.length));
  }

  private long getIndexedDeadline(int slot) {
    return slot < indexedDeadlines.length ? indexedDeadlines[slot] ^ NONE : NONE;
  }

  private void setIndexedDeadline(int slot, long deadline) {
    if (slot >= indexedDeadlines.length && deadline != NONE) {
      indexedDeadlines = Arrays.copyOf(indexedDeadlines, slot + slot / 2 + 1);
    }
    if (slot < indexedDeadlines.length) {
      indexedDeadlines[slot] = deadline ^ NONE;
    }
  }
}
