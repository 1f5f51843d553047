package dev.gtflow.runtime.state.table;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** An optional object for each slot of a {@link KeyTable}. It is empty until one is set. */
public final class SlotArray<T> {
  private static final int ARRAY_OVERHEAD_BYTES = 24;

  /** Small enough to stay in the cache, so reading an absent element causes no miss. */
  private final SlotSet presentSlots = new SlotSet();

  private @Nullable Object[] elements = new Object[0];

  /** Gains each slot that gets an element. Its owner removes them. */
  private @Nullable SlotSet usedSlots;

  public static long estimateBytes(byte @Nullable [] array) {
    return array == null ? 0 : ARRAY_OVERHEAD_BYTES + array.length;
  }

  /** The slots from {@code slotLimit} on must have no element. */
  public void trim(int slotLimit) {
    elements = Arrays.copyOf(elements, Math.min(slotLimit, elements.length));
  }

  /** Adds the slot of each later element to {@code slots}, which other arrays may share. */
  public void recordUsedSlots(SlotSet slots) {
    usedSlots = slots;
  }

  public boolean contains(int slot) {
    return presentSlots.contains(slot);
  }

  @SuppressWarnings("unchecked") // Only set() stores elements.
  public @Nullable T get(int slot) {
    return presentSlots.contains(slot) ? (T) elements[slot] : null;
  }

  @SuppressWarnings("ReferenceEquality") // Cells are changed in place.
  public void set(int slot, @Nullable T element) {
    if (slot >= elements.length) {
      if (element == null) {
        return;
      }
      elements = Arrays.copyOf(elements, Math.max(slot + 1, elements.length * 2));
    }
    // Skipping the store avoids the GC write barrier.
    if (elements[slot] == element) {
      return;
    }
    elements[slot] = element;
    if (element == null) {
      presentSlots.remove(slot);
    } else {
      presentSlots.add(slot);
      if (usedSlots != null) {
        usedSlots.add(slot);
      }
    }
  }
}
