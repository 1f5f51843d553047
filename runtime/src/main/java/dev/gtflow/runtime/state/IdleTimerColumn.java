package dev.gtflow.runtime.state;

import dev.gtflow.api.operator.IdleTimer;
import dev.gtflow.runtime.state.table.DeadlineQueue;
import java.util.function.LongSupplier;

/**
 * A timer that every record postpones. The deadline is a field of the key's row, so postponing it
 * is one store. The queue keeps an earlier deadline, and learns the true one when that has passed.
 */
public final class IdleTimerColumn implements IdleTimer, TimerQueue, SlotTimer {
  /** The deadline is 0 if the timer is not set. */
  enum Field {
    DEADLINE_MILLIS
  }

  private final KeyedStore store;
  private final RowColumn<Field> row;
  private final DeadlineQueue queue;
  private final long timeoutMillis;
  private final LongSupplier clock;
  private final TimerIndex storedIndex;

  IdleTimerColumn(
      KeyedStore store, String name, RowColumn<Field> row, long timeoutMillis, LongSupplier clock) {
    this.store = store;
    this.row = row;
    this.timeoutMillis = timeoutMillis;
    this.clock = clock;
    queue = new DeadlineQueue(store.account);

    storedIndex = new TimerIndex(store.cache, name, this);
  }

  TimerIndex getIndex() {
    return storedIndex;
  }

  public long getTimeoutMillis() {
    return timeoutMillis;
  }

  @Override
  public void restart() {
    set(Math.min(clock.getAsLong(), Long.MAX_VALUE - timeoutMillis) + timeoutMillis);
  }

  @Override
  public void set(long timeMillis) {
    long deadline = Math.max(1, timeMillis);
    long previousDeadline = row.get(Field.DEADLINE_MILLIS);
    row.set(Field.DEADLINE_MILLIS, deadline);
    if (previousDeadline == 0 || deadline < previousDeadline) {
      enqueueSlot(store.currentSlot);
    }
  }

  @Override
  public void cancel() {
    row.clear();
  }

  @Override
  public boolean isSet() {
    return row.get(Field.DEADLINE_MILLIS) != 0;
  }

  @Override
  public long getTimeMillis() {
    return row.get(Field.DEADLINE_MILLIS);
  }

  @Override
  public long getNextDeadline() {
    return Math.min(queue.getFirstDeadline(), storedIndex.getFirstDeadline());
  }

  @Override
  public void trimSlots(int slotLimit) {
    queue.trim(slotLimit);
  }

  @Override
  public long getDeadline(int slot) {
    long deadline = row.getField(slot, Field.DEADLINE_MILLIS);
    return deadline == 0 ? Long.MAX_VALUE : deadline;
  }

  @Override
  public void updateQueue(int slot) {
    queue.remove(slot);
    enqueueSlot(slot);
  }

  /**
   * Returns whether a key is due at {@code timeMillis}, and requeues the postponed ones before it.
   */
  public boolean hasDueKey(long timeMillis) {
    boolean isDue = hasDueSlot(timeMillis);
    while (storedIndex.getFirstDeadline() <= timeMillis
        && storedIndex.getFirstDeadline() < queue.getFirstDeadline()) {
      storedIndex.consumeEntries();
      isDue = hasDueSlot(timeMillis);
    }
    return isDue;
  }

  private boolean hasDueSlot(long timeMillis) {
    while (queue.hasDueSlot(timeMillis)) {
      int slot = queue.getFirstSlot();
      long deadline = row.getField(slot, Field.DEADLINE_MILLIS);
      if (deadline == queue.getFirstDeadline()) {
        return true;
      } else if (deadline == 0) {
        queue.remove(slot);
      } else {
        queue.put(slot, deadline);
      }
    }
    return false;
  }

  @Override
  public boolean trySelectDueKey(long timeMillis) {
    if (!hasDueKey(timeMillis)) {
      return false;
    }
    store.selectSlot(queue.getFirstSlot());
    queue.remove(store.currentSlot);
    cancel();
    return true;
  }

  /** Never postpones a queued deadline, because a rollback may restore it. */
  void enqueueSlot(int slot) {
    long deadline = row.getField(slot, Field.DEADLINE_MILLIS);
    if (deadline != 0 && (!queue.contains(slot) || deadline < queue.getDeadline(slot))) {
      queue.put(slot, deadline);
    }
  }
}
