package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import java.util.Comparator;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** At most one deadline for each key, ordered across keys. */
public final class TimerColumn extends CellColumn<TimerColumn.Timer> {
  private static final int TIMER_BYTES = 64;

  record Timer(long deadline, int slot) {}

  private final TreeSet<Timer> queue =
      new TreeSet<>(Comparator.comparingLong(Timer::deadline).thenComparingInt(Timer::slot));

  TimerColumn(KeyedStore store) {
    super(store);
  }

  /** Sets the current key's deadline. */
  public void set(long deadline) {
    update(new Timer(deadline, store.currentSlot));
  }

  /** Gives the current key a deadline after all others, so that keys are served in turn. */
  public void setLast() {
    set(queue.isEmpty() ? 0 : queue.last().deadline() + 1);
  }

  public boolean isSet() {
    return findCurrentCell() != null;
  }

  public void cancel() {
    update(null);
  }

  /** Returns the earliest deadline of any key, or {@link Long#MAX_VALUE}. */
  public long getNextDeadline() {
    return queue.isEmpty() ? Long.MAX_VALUE : queue.first().deadline();
  }

  /** Selects the key with the earliest deadline, and cancels that deadline. */
  public void selectNextKey() {
    store.selectSlot(queue.first().slot());
    cancel();
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    Timer timer = cells.get(slot);
    encoder.writeBoolean(timer != null);
    if (timer != null) {
      encoder.writeLong(timer.deadline());
    }
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    replace(slot, decoder.readBoolean() ? new Timer(decoder.readLong(), slot) : null);
  }

  @Override
  public void discard(int slot) {
    replace(slot, null);
  }

  private void update(@Nullable Timer timer) {
    int slot = store.currentSlot;
    Timer previous = cells.get(slot);
    if (!Objects.equals(previous, timer)) {
      if (store.isInTransaction()) {
        store.addUndoAction(() -> replace(slot, previous));
      }
      replace(slot, timer);
      markChanged(slot);
    }
  }

  private void replace(int slot, @Nullable Timer timer) {
    Timer previous = cells.get(slot);
    if (previous != null) {
      queue.remove(previous);
      store.account.addBytes(-TIMER_BYTES);
    }
    if (timer != null) {
      queue.add(timer);
      store.account.addBytes(TIMER_BYTES);
    }
    cells.set(slot, timer);
  }
}
