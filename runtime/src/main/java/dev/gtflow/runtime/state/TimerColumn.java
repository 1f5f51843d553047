package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.operator.KeyedTimer;
import dev.gtflow.runtime.state.table.DeadlineQueue;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** At most one deadline for each key, ordered across keys. */
public final class TimerColumn extends CellColumn
    implements KeyedTimer, TimerQueue, SlotTimer, UndoableColumn {
  private final DeadlineQueue queue;
  private final TimerIndex storedIndex;
  private long maxDeadline;

  /** Whether the accessor shows {@link #swappedCell}. The queue's order must not change. */
  private boolean isSwapped;

  private byte @Nullable [] swappedCell;

  TimerColumn(KeyedStore store, String name) {
    super(store);
    queue = new DeadlineQueue(store.account);

    storedIndex = new TimerIndex(store.cache, name, this);
  }

  TimerIndex getIndex() {
    return storedIndex;
  }

  StateAccessor createAccessor() {
    return StateAccessor.ofNumber(
        () -> isSwapped ? swappedCell != null : isSet(),
        () -> swappedCell == null ? getTimeMillis() : ByteBuffer.wrap(swappedCell).getLong(),
        this::set,
        this::cancel);
  }

  @Override
  public byte @Nullable [] viewCell(int slot) {
    return queue.contains(slot)
        ? ByteBuffer.allocate(Long.BYTES).putLong(queue.getDeadline(slot)).array()
        : null;
  }

  @Override
  public byte @Nullable [] swapCell(int slot, byte @Nullable [] cell) {
    byte[] previous = swappedCell;
    swappedCell = cell;
    isSwapped = !isSwapped;
    return previous;
  }

  @Override
  public long getDeadline(int slot) {
    return queue.contains(slot) ? queue.getDeadline(slot) : Long.MAX_VALUE;
  }

  @Override
  public void trimSlots(int slotLimit) {
    queue.trim(slotLimit);
  }

  @Override
  public void set(long timeMillis) {
    if (!isSet() || getTimeMillis() != timeMillis) {
      beginChange();
      putDeadline(store.currentSlot, timeMillis);
    }
  }

  /** Gives the current key a deadline after all others, so that keys are served in turn. */
  public void setLast() {
    set(maxDeadline + 1);
  }

  @Override
  public boolean isSet() {
    return queue.contains(store.currentSlot);
  }

  @Override
  public long getTimeMillis() {
    if (!isSet()) {
      throw new IllegalStateException("getTimeMillis was called on a timer that is not set");
    }
    return queue.getDeadline(store.currentSlot);
  }

  @Override
  public void cancel() {
    if (isSet()) {
      beginChange();
      queue.remove(store.currentSlot);
    }
  }

  /** The result is exact, so this may load keys. */
  @Override
  public long getNextDeadline() {
    loadEarliestKey();
    return queue.getFirstDeadline();
  }

  @Override
  public boolean trySelectDueKey(long timeMillis) {
    loadEarliestKey();
    if (!queue.hasDueSlot(timeMillis)) {
      return false;
    }

    store.selectSlot(queue.getFirstSlot());
    cancel();
    return true;
  }

  @Override
  public boolean isEmpty(int slot) {
    return !queue.contains(slot);
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    encoder.writeBoolean(queue.contains(slot));
    if (queue.contains(slot)) {
      encoder.writeLong(queue.getDeadline(slot));
    }
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    if (decoder.readBoolean()) {
      putDeadline(slot, decoder.readLong());
    } else {
      queue.remove(slot);
    }
  }

  @Override
  public void discard(int slot) {
    queue.remove(slot);
  }

  private void loadEarliestKey() {
    while (storedIndex.getFirstDeadline() < queue.getFirstDeadline()) {
      storedIndex.consumeEntries();
    }
  }

  private void putDeadline(int slot, long deadline) {
    queue.put(slot, deadline);
    maxDeadline = Math.max(maxDeadline, deadline);
  }

  private void beginChange() {
    int slot = store.currentSlot;
    markChanged(slot);
    if (store.isInTransaction() && isSet()) {
      long previousDeadline = queue.getDeadline(slot);
      store.addUndoAction(() -> queue.put(slot, previousDeadline));
    } else if (store.isInTransaction()) {
      store.addUndoAction(() -> queue.remove(slot));
    }
  }
}
