package dev.gtflow.runtime.state;

/** The deadlines of one timer column, by slot. */
interface SlotTimer {
  /** Returns {@link Long#MAX_VALUE} if the timer is not set. */
  long getDeadline(int slot);

  /** Follows a change of the slot's row that bypassed the timer. */
  default void updateQueue(int slot) {}

  /** Frees the memory of the slots from {@code slotLimit} on, which are all free. */
  void trimSlots(int slotLimit);
}
