package dev.gtflow.storage.journal;

import dev.gtflow.protocol.cluster.SegmentId;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The live shards of one segment, in an array that is sorted by entry index. Shards are nearly
 * always added at its end and removed from its start, and then no other shard is read.
 */
final class SegmentShards {
  private static final int MIN_CAPACITY = 8;

  final SegmentId id;
  private IndexedShard[] slots = new IndexedShard[MIN_CAPACITY];
  private int start;
  private int end;

  /** No shard has this index or a higher one. */
  private long indexLimit;

  SegmentShards(SegmentId id) {
    this.id = id;
  }

  boolean isEmpty() {
    return start == end;
  }

  @Nullable IndexedShard findShard(long index) {
    int slot = findCeilingSlot(index);
    return slot < end && slots[slot].index == index ? slots[slot] : null;
  }

  boolean hasShard(long index) {
    return (!isEmpty() && index == indexLimit - 1 && slots[end - 1].index == index)
        || findShard(index) != null;
  }

  Stream<IndexedShard> streamShards(IndexRange range) {
    int fromSlot = findCeilingSlot(range.start());
    return Arrays.stream(slots, fromSlot, Math.max(fromSlot, findCeilingSlot(range.end())));
  }

  IndexRanges summarizeIndexes() {
    IndexRanges indexes = new IndexRanges();
    if (!isEmpty() && slots[end - 1].index - slots[start].index < end - start) {
      indexes.addRange(slots[start].index, slots[end - 1].index + 1);
    } else {
      streamShards(IndexRange.ALL).forEach(shard -> indexes.addIndex(shard.index));
    }
    return indexes;
  }

  /** Adds {@code shard}, and returns the one with its index that it replaces, if any. */
  @Nullable IndexedShard putShard(IndexedShard shard) {
    int slot = findCeilingSlot(shard.index);
    if (slot < end && slots[slot].index == shard.index) {
      IndexedShard previous = slots[slot];
      slots[slot] = shard;
      return previous;
    }
    int lowerCount = slot - start;
    boolean movesLowerShards = lowerCount < end - slot;
    if (movesLowerShards ? start == 0 : end == slots.length) {
      reallocateSlots();
    }
    if (movesLowerShards) {
      System.arraycopy(slots, start, slots, start - 1, lowerCount);
      start--;
    } else {
      slot = start + lowerCount;
      System.arraycopy(slots, slot, slots, slot + 1, end - slot);
      end++;
    }
    slots[start + lowerCount] = shard;
    indexLimit = Math.max(indexLimit, shard.index + 1);
    return null;
  }

  /** Removes the shards from {@code startIndex} up to {@code endIndex}, and passes each on. */
  void removeShards(long startIndex, long endIndex, Consumer<IndexedShard> onRemoval) {
    int fromSlot = findCeilingSlot(startIndex);
    int toSlot = fromSlot;
    for (; toSlot < end && slots[toSlot].index < endIndex; toSlot++) {
      onRemoval.accept(slots[toSlot]);
    }
    int count = toSlot - fromSlot;
    if (count == 0) {
      return;
    }
    if (fromSlot - start < end - toSlot) {
      System.arraycopy(slots, start, slots, start + count, fromSlot - start);
      Arrays.fill(slots, start, start + count, null);
      start += count;
    } else {
      System.arraycopy(slots, toSlot, slots, fromSlot, end - toSlot);
      Arrays.fill(slots, end - count, end, null);
      end -= count;
    }
    if (slots.length > 16 * (end - start + MIN_CAPACITY)) {
      reallocateSlots();
    }
  }

  /** Returns the first slot whose shard has at least {@code index}, or {@code end}. */
  private int findCeilingSlot(long index) {
    if (index <= 0) {
      return start;
    }
    int high = end;
    int low = index >= indexLimit ? high : start;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (slots[middle].index < index) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  /** Leaves free slots at both ends, in proportion to the shards. */
  private void reallocateSlots() {
    int count = end - start;
    int newStart = count / 4 + 1;
    IndexedShard[] newSlots = new IndexedShard[2 * count + MIN_CAPACITY];
    System.arraycopy(slots, start, newSlots, newStart, count);
    slots = newSlots;
    start = newStart;
    end = newStart + count;
  }
}
