package dev.gtflow.runtime.state.table;

import dev.gtflow.runtime.state.memory.MemoryAccount;
import java.util.Arrays;

/** A binary heap of slots, ordered by deadline and then by slot. It has no object for an entry. */
public final class DeadlineQueue {
  /** Three array elements, in arrays that are on average a third empty. */
  private static final int ENTRY_BYTES = 24;

  private final MemoryAccount account;

  /** Stays in the processor's cache, so a key without a timer costs no miss. */
  private final SlotSet queuedSlots = new SlotSet();

  private long[] deadlines = new long[0];
  private int[] slots = new int[0];

  /** For each slot, its index in the heap plus 1, or 0. */
  private int[] positions = new int[0];

  private int size;

  public DeadlineQueue(MemoryAccount account) {
    this.account = account;
  }

  public boolean contains(int slot) {
    return queuedSlots.contains(slot);
  }

  public long getDeadline(int slot) {
    return deadlines[positions[slot] - 1];
  }

  /** Returns the earliest deadline, or {@link Long#MAX_VALUE}. */
  public long getFirstDeadline() {
    return size == 0 ? Long.MAX_VALUE : deadlines[0];
  }

  /** Returns whether any slot has a deadline of at most {@code timeMillis}. */
  public boolean hasDueSlot(long timeMillis) {
    return size > 0 && deadlines[0] <= timeMillis;
  }

  public int getFirstSlot() {
    return slots[0];
  }

  public void put(int slot, long deadline) {
    if (contains(slot)) {
      siftEntry(positions[slot] - 1, slot, deadline);
      return;
    }
    if (slot >= positions.length) {
      positions = Arrays.copyOf(positions, 2 * slot + 1);
    }
    if (size == slots.length) {
      slots = Arrays.copyOf(slots, 2 * size + 1);
      deadlines = Arrays.copyOf(deadlines, slots.length);
    }
    queuedSlots.add(slot);
    account.addBytes(ENTRY_BYTES);
    siftEntry(size++, slot, deadline);
  }

  /** The slots from {@code slotLimit} on must have no entry. */
  public void trim(int slotLimit) {
    positions = Arrays.copyOf(positions, Math.min(slotLimit, positions.length));
    slots = Arrays.copyOf(slots, size);
    deadlines = Arrays.copyOf(deadlines, size);
  }

  public void remove(int slot) {
    if (contains(slot)) {
      int index = positions[slot] - 1;
      queuedSlots.remove(slot);
      account.addBytes(-ENTRY_BYTES);
      if (index < --size) {
        siftEntry(index, slots[size], deadlines[size]);
      }
    }
  }

  /** Stores an entry, starting from the vacant {@code startIndex}. */
  private void siftEntry(int startIndex, int slot, long deadline) {
    int index = startIndex;
    while (index > 0 && !precedes((index - 1) / 2, slot, deadline)) {
      index = moveEntry((index - 1) / 2, index);
    }
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && precedes(child + 1, slots[child], deadlines[child])) {
        child++;
      }
      if (!precedes(child, slot, deadline)) {
        break;
      }
      index = moveEntry(child, index);
    }
    setEntry(index, slot, deadline);
  }

  private boolean precedes(int index, int slot, long deadline) {
    return deadlines[index] < deadline || (deadlines[index] == deadline && slots[index] < slot);
  }

  /** Returns the index that becomes vacant. */
  private int moveEntry(int fromIndex, int toIndex) {
    setEntry(toIndex, slots[fromIndex], deadlines[fromIndex]);
    return fromIndex;
  }

  private void setEntry(int index, int slot, long deadline) {
    slots[index] = slot;
    deadlines[index] = deadline;
    positions[slot] = index + 1;
  }
}
