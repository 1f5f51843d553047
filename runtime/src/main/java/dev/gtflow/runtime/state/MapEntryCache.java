package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Text;
import dev.gtflow.runtime.state.table.KeyTable;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The map entry that each key has read last, in the {@link RowLayout}. A key that keeps reading one
 * entry, as in a join, then neither loads nor decodes its bucket. The cache takes memory only while
 * most uses of the map are such repeated reads.
 */
abstract class MapEntryCache<V> extends RowConverter<V> {
  private static final int MAX_BYTES = 32 << 20;
  private static final int STATE_LIMIT_DIVISOR = 128;
  private static final int ENABLING_SCORE = 1 << 10;
  private static final int MAX_SCORE = 1 << 16;
  private static final long[] NO_ENTRIES = {};

  private final KeyedStore store;
  private final int entryLength;
  private final int maxSlotCount;

  /** For each slot, a map key in the words of a {@link KeyTable}, and then the value. */
  private long[] entries = NO_ENTRIES;

  private int slotCount;

  /** Rises with each repeated read, and falls with every other use. */
  private int score;

  private int hitCount;

  MapEntryCache(KeyedStore store, int valueWordCount) {
    super(store);
    this.store = store;
    entryLength = KeyTable.KEY_WORD_COUNT + valueWordCount;
    long maxBytes =
        Math.min(MAX_BYTES, store.getNodeMemory().getLimitBytes() / STATE_LIMIT_DIVISOR);
    maxSlotCount = (int) (maxBytes / Long.BYTES / entryLength);
  }

  /** Returns the current key's value of {@code mapKey}, if that is cached. */
  final @Nullable V findValue(Text mapKey) {
    int start = store.currentSlot * entryLength;
    if (store.currentSlot >= slotCount
        || entries[start + 1] != computeSecondWord(mapKey)
        || entries[start] != computeFirstWord(mapKey)) {
      return null;
    }
    hitCount++;
    score = Math.min(score + 1, MAX_SCORE);
    return readValue(entries, start + KeyTable.KEY_WORD_COUNT);
  }

  /** Records that the current key has read {@code mapKey} from its bucket twice in a row. */
  final void recordRepeatedRead(Text mapKey, V value) {
    score = Math.min(score + 1, MAX_SCORE);
    int slot = store.currentSlot;
    if (score < ENABLING_SCORE
        || slot >= maxSlotCount
        || mapKey.getLength() > KeyTable.MAX_INLINE_LENGTH) {
      return;
    }
    if (slot >= slotCount) {
      // The cache is not counted as state, so it must stay small on a node that needs its memory.
      if (store.account.isNodeUnderPressure()) {
        return;
      }
      slotCount = Math.min(maxSlotCount, slot + slot / 2 + 1);
      entries = Arrays.copyOf(entries, slotCount * entryLength);
    }
    int start = slot * entryLength;
    if (tryWriteValue(value, entries, start + KeyTable.KEY_WORD_COUNT)) {
      entries[start] = computeFirstWord(mapKey);
      entries[start + 1] = computeSecondWord(mapKey);
    }
  }

  /** Records a use that the cache could not have served. */
  final void recordOtherUse() {
    if (score > 0 && --score == 0) {
      entries = NO_ENTRIES;
      slotCount = 0;
    }
  }

  /** Must accompany every change to the slot's map. */
  final void invalidateSlot(int slot) {
    if (slot < slotCount) {
      entries[slot * entryLength + 1] = 0;
    }
    // A change also cancels the repeated read that usually precedes it.
    recordOtherUse();
    recordOtherUse();
  }

  /** Prefetches only if a good share of the previous batch has used the cache. */
  final long prefetchEntries(int[] slots, int count) {
    long bits = 0;
    if (hitCount > count / 4 && slotCount > 0) {
      for (int index = 0; index < count; index++) {
        bits +=
            KeyTable.loadWords(
                entries, Math.min(slots[index], slotCount - 1) * entryLength, entryLength);
      }
    }
    hitCount = 0;
    return bits;
  }

  private static long computeFirstWord(Text mapKey) {
    return KeyTable.readFirstWord(mapKey.getArray(), mapKey.getOffset(), mapKey.getLength());
  }

  private static long computeSecondWord(Text mapKey) {
    return KeyTable.computeSecondWord(mapKey.getArray(), mapKey.getOffset(), mapKey.getLength());
  }
}
