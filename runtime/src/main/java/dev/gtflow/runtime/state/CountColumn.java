package dev.gtflow.runtime.state;

import dev.gtflow.api.codec.Decoder;
import dev.gtflow.api.codec.Encoder;
import dev.gtflow.api.operator.MetricCounter;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A checkpointed count for a whole task. It is stored under the first key that raised it, so a
 * repartitioning moves it to exactly one task, like any other state.
 */
public final class CountColumn extends CellColumn implements MetricCounter {
  private final TreeMap<Integer, Long> countsBySlot = new TreeMap<>();
  private final AtomicLong total = new AtomicLong();

  CountColumn(KeyedStore store) {
    super(store);
  }

  /** Any thread may call this. */
  public long getTotal() {
    return total.get();
  }

  @Override
  public void add(long amount) {
    int slot = countsBySlot.isEmpty() ? store.currentSlot : countsBySlot.firstKey();
    long previousCount = getCount(slot);
    if (store.isInTransaction()) {
      store.addUndoAction(() -> setCount(slot, previousCount));
    }
    setCount(slot, previousCount + amount);
    markChanged(slot);
  }

  @Override
  public boolean isEmpty(int slot) {
    return !countsBySlot.containsKey(slot);
  }

  @Override
  void writeCell(int slot, boolean isFull, Encoder encoder) {
    encoder.writeLong(getCount(slot));
  }

  @Override
  public void readUpdate(int slot, Decoder decoder) {
    setCount(slot, decoder.readLong());
  }

  @Override
  public void discard(int slot) {
    setCount(slot, 0);
  }

  @Override
  boolean pinsKey(int slot) {
    return !isEmpty(slot);
  }

  Set<Integer> getSlots() {
    return countsBySlot.keySet();
  }

  /** Gives the selected key a part of the count. */
  void setSelectedCount(long count) {
    setCount(store.currentSlot, count);
    markChanged(store.currentSlot);
  }

  long getCount(int slot) {
    return countsBySlot.getOrDefault(slot, 0L);
  }

  private void setCount(int slot, long count) {
    total.setOpaque(total.getPlain() + count - getCount(slot));
    if (count == 0) {
      countsBySlot.remove(slot);
    } else {
      countsBySlot.put(slot, count);
    }
  }
}
