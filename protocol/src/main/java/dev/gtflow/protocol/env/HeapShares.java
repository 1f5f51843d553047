package dev.gtflow.protocol.env;

/**
 * How a node divides its heap. The shares are upper bounds, and together exceed what the old
 * generation holds. The cache of keyed state therefore yields whatever the others really use above
 * {@link #getMaxLiveBytes}. See journal/memory-budget.md.
 */
public record HeapShares(long heapBytes) {
  /** Those of this JVM. */
  public static final HeapShares CURRENT = new HeapShares(Runtime.getRuntime().maxMemory());

  /** An index entry takes about 80 bytes, and several times that while its file is compacted. */
  private static final int HEAP_BYTES_PER_SHARD = 1536;

  /** Returns the limit of all keyed state. */
  public long getStateBytes() {
    return heapBytes / 5 * 2;
  }

  /** Returns the size of the cache of runs' indexes and filters. */
  public long getRunIndexBytes() {
    return heapBytes / 12;
  }

  /** Returns the limit of the {@link MemoryBudget}, which also counts direct buffers. */
  public long getBufferBytes() {
    return heapBytes / 4;
  }

  /** Returns how many shards a journal may index. */
  public long getMaxShardCount() {
    return heapBytes / HEAP_BYTES_PER_SHARD;
  }

  /** The old generation has about four fifths, and needs room for garbage between collections. */
  public long getMaxLiveBytes() {
    return heapBytes / 3 * 2;
  }
}
