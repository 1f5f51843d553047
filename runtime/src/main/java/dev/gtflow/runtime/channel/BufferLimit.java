package dev.gtflow.runtime.channel;

import dev.gtflow.protocol.env.MemoryBudget;

/**
 * The size that one end of a channel may buffer: its configured limit, or less if the node is
 * short.
 */
public final class BufferLimit implements AutoCloseable {
  /**
   * Keeps the budget's lock off small frames. It is also the size that every end may always use.
   */
  private static final int STEP_BYTES = 16 << 10;

  private final MemoryBudget parent;
  private final MemoryBudget share;
  private final long maxBytes;

  public BufferLimit(MemoryBudget parent, long maxBytes) {
    this.parent = parent;
    this.maxBytes = maxBytes;
    share = parent.createShare();
  }

  long getMaxBytes() {
    return maxBytes;
  }

  long getLimitBytes() {
    return Math.min(
        maxBytes, Math.max(STEP_BYTES, share.getUsedBytes() + share.getAvailableBytes()));
  }

  void setUsedBytes(long usedBytes) {
    long addedBytes = usedBytes - usedBytes % STEP_BYTES - share.getUsedBytes();
    if (addedBytes != 0) {
      share.acquireBytes(addedBytes);
    }
  }

  /** Returns whether this end holds memory while the job's ends together exceed their share. */
  boolean isOverdrawn() {
    return share.getUsedBytes() > 0 && parent.getAvailableBytes() == 0;
  }

  @Override
  public void close() {
    share.close();
  }
}
