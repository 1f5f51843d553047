package dev.gtflow.runtime.state;

import java.util.concurrent.atomic.AtomicLong;

/** The estimated heap bytes of all keyed state on one node, and their limit. Thread-safe. */
public final class StateMemory {
  private final long limitBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public StateMemory(long limitBytes) {
    this.limitBytes = limitBytes;
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public boolean isExhausted() {
    return usedBytes.get() > limitBytes;
  }

  /** Returns the stall cause of an input that the limit has paused. */
  public String describeLimit() {
    return "keyed state uses "
        + usedBytes.get()
        + " bytes on this node, above the limit of "
        + limitBytes
        + "; add nodes or raise the heap size";
  }

  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
  }
}
