package dev.gtflow.runtime.collection;

import dev.gtflow.api.codec.Text;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Copies of consecutive stored elements of a list, as items of {@link PackedBytes}. */
final class ReadAhead {
  /** Reading this much takes one page of one run, whereas a cursor reads every run of the key. */
  private static final int PAGE_BYTES = 4 << 10;

  private static final int MIN_BYTES = 256;
  private static final int GROWTH_FACTOR = 16;

  /** This object and the header of its array. */
  private static final int OVERHEAD_BYTES = 64;

  private byte[] items = new byte[0];
  private int end;
  private long firstIndex;
  private long endIndex;

  /** The element that was found last, and its offset. */
  private long foundIndex;

  private int foundOffset;

  long getHeapBytes() {
    return (long) OVERHEAD_BYTES + items.length;
  }

  /** See {@link LargeCollection#prefetch}. */
  long prefetch(int depth) {
    return depth == 0 || end == 0
        ? end
        : (long) items[foundOffset] + items[Math.min(end - 1, foundOffset + 32)];
  }

  /** Returns a view that is valid until the next read. */
  @Nullable Text findElement(long index) {
    if (index < firstIndex || index >= endIndex) {
      return null;
    } else if (index < foundIndex) {
      foundIndex = firstIndex;
      foundOffset = 0;
    }
    for (; foundIndex < index; foundIndex++) {
      foundOffset = PackedBytes.skipItem(items, foundOffset);
    }
    return PackedBytes.getItem(items, foundOffset);
  }

  /** Replaces the elements by several times as many from {@code subkey} on, up to a size. */
  void readElements(Text subkey, long lastIndex, StoredEntries stored, long maxBytes) {
    // A read that a missing page has aborted is repeated with the same size.
    long factor = end == 0 ? 1 : GROWTH_FACTOR;
    int capacity = (int) Math.max(MIN_BYTES, Math.min(maxBytes, factor * items.length));
    items = capacity == items.length ? items : new byte[capacity];
    firstIndex = Subkeys.getPosition(subkey);
    endIndex = firstIndex;
    foundIndex = firstIndex;
    foundOffset = 0;
    end = 0;
    if (capacity <= PAGE_BYTES) {
      stored.scanPage(subkey, this::tryAddElement);
    } else {
      stored.scanEntries(subkey, lastIndex, this::tryAddElement);
    }
  }

  private boolean tryAddElement(Text subkey, Text element) {
    int itemBytes = PackedBytes.computeItemSize(element.getLength());
    if (Subkeys.getPosition(subkey) != endIndex || (end > 0 && itemBytes > items.length - end)) {
      return false;
    } else if (itemBytes > items.length) {
      items = Arrays.copyOf(items, itemBytes);
    }
    end = PackedBytes.setItem(items, end, element);
    endIndex++;
    return true;
  }
}
