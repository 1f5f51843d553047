package dev.gtflow.protocol.env;

import org.jspecify.annotations.Nullable;

/**
 * The bytes that a process may hold in buffers, on or off the heap, or one user's share of them.
 * Thread-safe. Account for batches, not for single records.
 *
 * <p>A share may grow until it holds as much as its parent has left. One share thus gets half of
 * the parent, {@code n} competing shares get {@code 1 / (n + 1)} each, and some memory always
 * remains for a new one, without any configured division.
 */
public final class MemoryBudget implements AutoCloseable {
  private final @Nullable MemoryBudget parent;
  private final Object lock;
  private final long limitBytes;
  private volatile long usedBytes;
  private boolean isClosed;

  /** Creates the budget of a whole process. */
  public MemoryBudget(long limitBytes) {
    this(null, new Object(), limitBytes);
  }

  private MemoryBudget(@Nullable MemoryBudget parent, Object lock, long limitBytes) {
    this.parent = parent;
    this.lock = lock;
    this.limitBytes = limitBytes;
  }

  /** Creates a share: of the process for a component, or of that for a task or connection. */
  public MemoryBudget createShare() {
    return new MemoryBudget(this, lock, limitBytes / 2);
  }

  /** Returns what this share may hold when no other holds anything. */
  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Returns how many more bytes this share may hold now. It takes no lock. */
  public long getAvailableBytes() {
    return Math.max(
        0, parent == null ? limitBytes - usedBytes : (parent.getAvailableBytes() - usedBytes) / 2);
  }

  /**
   * Acquires {@code byteCount} if it is available. An empty share gets whatever its parent would,
   * so that one large item cannot starve. After a refusal, apply backpressure or refuse the
   * request.
   */
  public boolean tryAcquireBytes(long byteCount) {
    synchronized (lock) {
      boolean isAdmitted = canAdmit(byteCount);
      if (isAdmitted) {
        addBytes(byteCount);
      }
      return isAdmitted;
    }
  }

  /** Counts bytes that already exist. Their producer must pause while nothing is available. */
  public void acquireBytes(long byteCount) {
    synchronized (lock) {
      addBytes(byteCount);
    }
  }

  public void releaseBytes(long byteCount) {
    acquireBytes(-byteCount);
  }

  /** Releases everything that this share and its shares hold. Later calls count nothing. */
  @Override
  public void close() {
    synchronized (lock) {
      addBytes(-usedBytes);
      isClosed = true;
    }
  }

  private boolean canAdmit(long byteCount) {
    return (usedBytes == 0 && parent != null)
        ? parent.canAdmit(byteCount)
        : byteCount <= getAvailableBytes();
  }

  private void addBytes(long byteCount) {
    for (MemoryBudget share = this; share != null && !share.isClosed; share = share.parent) {
      long totalBytes = share.usedBytes + byteCount;
      if (totalBytes < 0) {
        throw new IllegalStateException(
            "released " + -byteCount + " bytes of a share that holds " + share.usedBytes);
      }
      share.usedBytes = totalBytes;
    }
  }
}
