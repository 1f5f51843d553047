package dev.gtflow.runtime.state;

import dev.gtflow.runtime.state.table.SlotArray;
import org.jspecify.annotations.Nullable;

/** A column whose cells are byte arrays. */
abstract class ByteArrayColumn extends CellColumn implements UndoableColumn {
  private static final int CACHE_LINE_BYTES = 64;
  private static final int MAX_PREFETCHED_BYTES = 512;

  final SlotArray<byte[]> cells = new SlotArray<>();

  private int useCount;

  ByteArrayColumn(KeyedStore store) {
    super(store);
  }

  final byte @Nullable [] findCurrentCell() {
    byte[] cell = cells.get(store.currentSlot);
    if (cell != null) {
      useCount++;
    }
    return cell;
  }

  @SuppressWarnings("ReferenceEquality") // Cells are changed in place.
  final void setCell(int slot, byte @Nullable [] cell) {
    byte[] previous = cells.get(slot);
    if (previous != cell) {
      store.account.addBytes(SlotArray.estimateBytes(cell) - SlotArray.estimateBytes(previous));
      cells.set(slot, cell);
    }
  }

  @Override
  public final byte @Nullable [] viewCell(int slot) {
    return cells.get(slot);
  }

  @Override
  public byte @Nullable [] swapCell(int slot, byte @Nullable [] cell) {
    byte[] previous = cells.get(slot);
    cells.set(slot, cell);
    return previous;
  }

  /** Prefetches only if a good share of the previous batch has used this column. */
  @Override
  long prefetchCells(int[] slots, int slotCount) {
    long bits = 0;
    if (useCount > slotCount / 4) {
      bits = loadCells(slots, slotCount);
    }
    useCount = 0;
    return bits;
  }

  private long loadCells(int[] slots, int slotCount) {
    long bits = 0;
    for (int index = 0; index < slotCount; index++) {
      byte[] bytes = cells.get(slots[index]);
      bits += bytes == null ? 0 : bytes.length;
    }
    for (int index = 0; index < slotCount; index++) {
      byte[] bytes = cells.get(slots[index]);
      if (bytes != null) {
        for (int position = Math.min(bytes.length, MAX_PREFETCHED_BYTES) - 1;
            position >= 0;
            position -= CACHE_LINE_BYTES) {
          bits += bytes[position];
        }
      }
    }
    return bits;
  }

  @Override
  public final boolean isEmpty(int slot) {
    return cells.get(slot) == null;
  }

  @Override
  void trimSlots(int slotLimit) {
    cells.trim(slotLimit);
  }
}
