package dev.gtflow.runtime.run.read;

import dev.gtflow.runtime.run.format.IndexPage;
import java.util.ArrayDeque;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/**
 * A node's decoded partition indexes and filters, with CLOCK eviction. Thread-safe. A hit takes no
 * lock: a reader that races with an eviction gets either the immutable page or a miss.
 */
public final class PageCache {
  private static final int SLOT_BYTES = 40;

  /** A cached page. */
  static final class Slot {
    final Run run;
    final @Nullable Slot[] siblings;
    final int index;
    final IndexPage page;
    boolean isReferenced;

    Slot(Run run, @Nullable Slot[] siblings, int index, IndexPage page) {
      this.run = run;
      this.siblings = siblings;
      this.index = index;
      this.page = page;
    }
  }

  private final Deque<Slot> slots = new ArrayDeque<>();
  private long capacityBytes;
  private long usedBytes;

  public PageCache(long capacityBytes) {
    this.capacityBytes = capacityBytes;
  }

  public synchronized long getUsedBytes() {
    return usedBytes;
  }

  public synchronized void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
    evictPages();
  }

  /** Frees the pages of the runs on which {@link Run#release} was called. */
  public synchronized void removeReleasedPages() {
    slots.stream().filter(slot -> slot.run.isReleased()).forEach(this::clearSlot);
    slots.removeIf(slot -> slot.run.isReleased());
  }

  static @Nullable IndexPage findPage(Run.TopIndex top, int partition) {
    Slot slot = top.partitions()[partition];
    if (slot == null) {
      return null;
    }
    slot.isReferenced = true;
    return slot.page;
  }

  synchronized void addPage(Run run, Run.TopIndex top, int partition, IndexPage page) {
    Slot slot = new Slot(run, top.partitions(), partition, page);
    top.partitions()[partition] = slot;
    slots.add(slot);
    usedBytes += SLOT_BYTES + page.getHeapBytes();
    evictPages();
  }

  private void evictPages() {
    while (usedBytes > capacityBytes) {
      Slot slot = slots.remove();
      if (slot.isReferenced) {
        slot.isReferenced = false;
        slots.add(slot);
      } else {
        clearSlot(slot);
      }
    }
  }

  private void clearSlot(Slot slot) {
    slot.siblings[slot.index] = null;
    usedBytes -= SLOT_BYTES + slot.page.getHeapBytes();
  }
}
