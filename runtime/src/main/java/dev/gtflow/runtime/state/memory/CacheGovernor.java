package dev.gtflow.runtime.state.memory;

import dev.gtflow.protocol.env.HeapShares;
import dev.gtflow.protocol.env.MemoryBudget;

/**
 * Shrinks a node's cache of keyed state by what the rest of its heap really needs. A full
 * collection measures all that no account has: the tasks' own structures, jobs' fields, and the
 * errors of estimates. One thread at a time may use it.
 */
public final class CacheGovernor {
  private final HeapShares shares;
  private final StateMemory state;
  private final MemoryBudget buffers;

  /** As of the last full collection. It is negative if the estimates are too high. */
  private long unaccountedBytes;

  public CacheGovernor(HeapShares shares, StateMemory state, MemoryBudget buffers) {
    this.shares = shares;
    this.state = state;
    this.buffers = buffers;
  }

  /** Follows each collection. Only after a full one are all {@code usedBytes} live. */
  public void recordCollection(long usedBytes, boolean isFull) {
    if (isFull) {
      unaccountedBytes = usedBytes - state.getUsedBytes() - buffers.getUsedBytes();
    }
    state.setCacheBytes(shares.getMaxLiveBytes() - unaccountedBytes - buffers.getUsedBytes());
  }
}
