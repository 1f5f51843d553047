package dev.gtflow.runtime.state;

import dev.gtflow.runtime.state.memory.StateMemory;
import dev.gtflow.runtime.state.table.SlotArray;
import org.jspecify.annotations.Nullable;

/** The decoded values of a column's recently used slots, so that hot keys skip decoding. */
final class ValueCache<T> {
  private static final int ENTRY_COUNT = 1024;

  /** Decoded values take about ten times as much. */
  private static final int MAX_ENCODED_BYTES = 512 << 10;

  private static final int STATE_LIMIT_DIVISOR = 4096;

  private final int[] slots = new int[ENTRY_COUNT];
  private final int[] encodedLengths = new int[ENTRY_COUNT];
  private final SlotArray<T> values = new SlotArray<>();
  private long availableBytes;

  ValueCache(StateMemory memory) {
    availableBytes = Math.min(MAX_ENCODED_BYTES, memory.getLimitBytes() / STATE_LIMIT_DIVISOR);
  }

  /** Gives the slot an entry, and returns whether it had one, which makes it worth caching. */
  boolean touchSlot(int slot) {
    int previousSlot = slots[slot % ENTRY_COUNT];
    if (previousSlot != slot) {
      remove(previousSlot);
      slots[slot % ENTRY_COUNT] = slot;
    }
    return previousSlot == slot;
  }

  @Nullable T find(int slot) {
    return slots[slot % ENTRY_COUNT] == slot ? values.get(slot % ENTRY_COUNT) : null;
  }

  /** The slot must have an entry. */
  void put(int slot, T value, int encodedLength) {
    remove(slot);
    int index = slot % ENTRY_COUNT;
    if (encodedLength <= availableBytes) {

      values.set(index, value);
      encodedLengths[index] = encodedLength;
      availableBytes -= encodedLength;
    }
  }

  void remove(int slot) {
    int index = slot % ENTRY_COUNT;
    if (slots[index] == slot) {
      availableBytes += encodedLengths[index];
      encodedLengths[index] = 0;
      values.set(index, null);
    }
  }
}
