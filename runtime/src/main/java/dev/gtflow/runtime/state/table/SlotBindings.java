package dev.gtflow.runtime.state.table;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import java.util.function.IntConsumer;

/** A one-to-one mapping from the slots of a log's writer to those of the table being restored. */
public final class SlotBindings {
  public static final int NO_SLOT = -1;

  // Both hold a slot plus 1, so that a new array has no bindings.
  private int[] localSlots = new int[0];
  private int[] writerSlots = new int[0];

  /** For each slot of the writer, its key if that is evicted. */
  public final SlotArray<Text> evictedKeys = new SlotArray<>();

  public boolean isUnused() {
    return localSlots.length == 0;
  }

  public int findLocalSlot(int writerSlot) {
    return getSlot(localSlots, writerSlot);
  }

  public int findWriterSlot(int localSlot) {
    return getSlot(writerSlots, localSlot);
  }

  public boolean isBound(int localSlot) {
    return findWriterSlot(localSlot) != NO_SLOT;
  }

  /** Replaces the bindings of both slots. {@code localSlot} may be {@link #NO_SLOT}. */
  public void bindSlots(int writerSlot, int localSlot) {
    evictedKeys.set(writerSlot, null);

    writerSlots = setSlot(writerSlots, findLocalSlot(writerSlot), NO_SLOT);
    localSlots = setSlot(localSlots, getSlot(writerSlots, localSlot), NO_SLOT);
    localSlots = setSlot(localSlots, writerSlot, localSlot);
    writerSlots = setSlot(writerSlots, localSlot, writerSlot);
  }

  public void forEachLocalSlot(IntConsumer action) {
    for (int slot = 0; slot < writerSlots.length; slot++) {
      if (isBound(slot)) {
        action.accept(slot);
      }
    }
  }

  private static int getSlot(int[] slots, int index) {
    return index >= 0 && index < slots.length ? slots[index] - 1 : NO_SLOT;
  }

  private static int[] setSlot(int[] slots, int index, int slot) {
    if (index == NO_SLOT) {
      return slots;
    }
    int[] grown = index < slots.length ? slots : Arrays.copyOf(slots, 2 * index + 1);
    grown[index] = slot + 1;
    return grown;
  }
}
