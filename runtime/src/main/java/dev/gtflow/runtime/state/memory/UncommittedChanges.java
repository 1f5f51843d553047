package dev.gtflow.runtime.state.memory;

/**
 * Bounds the changed rows, values, list elements and map entries of one store that are not durable.
 * A checkpoint needs several times their size in heap while it is encoded and replicated.
 */
public final class UncommittedChanges {
  /** All stores of a node together may have this fraction of the state limit uncommitted. */
  private static final int NODE_LIMIT_DIVISOR = 16;

  /**
   * A store may always have its allowance, within these bounds, so that no task can block another.
   */
  private static final long MAX_RESERVED_BYTES = 256 << 10;

  private static final long MIN_RESERVED_BYTES = 16 << 10;

  /** Copying a larger section delays safepoints, and with them the node's heartbeats. */
  private static final long MAX_CHANGED_BYTES = 64 << 20;

  private final StateMemory memory;
  private long changedBytes;
  private long rowBytes;
  private long inFlightBytes;
  private long publishedBytes;
  private boolean isClosed;

  public UncommittedChanges(StateMemory memory) {
    this.memory = memory;
  }

  /** Returns the bytes that have changed since the last section. */
  public long getChangedBytes() {
    return changedBytes;
  }

  public void addBytes(int byteCount) {
    changedBytes += byteCount;
  }

  /** Sets the size of the rows that were used, and so copied, since the last section. */
  public void setRowBytes(long byteCount) {
    changedBytes += byteCount - rowBytes;
    rowBytes = byteCount;
  }

  /** Marks the changes as written, and returns the action to run when they are durable. */
  public Runnable finishSection() {
    long sectionBytes = changedBytes;
    changedBytes = 0;
    rowBytes = 0;
    inFlightBytes += sectionBytes;
    return () -> {
      inFlightBytes -= sectionBytes;
      publishBytes(changedBytes + inFlightBytes);
    };
  }

  public boolean isAtLimit() {
    publishBytes(changedBytes + inFlightBytes);
    return changedBytes > MAX_CHANGED_BYTES
        || (publishedBytes > MIN_RESERVED_BYTES
            && publishedBytes > Math.min(MAX_RESERVED_BYTES, memory.getAllowanceBytes())
            && memory.getUncommittedBytes().get() > memory.getLimitBytes() / NODE_LIMIT_DIVISOR);
  }

  /** Sections in flight may still become durable, and must then add nothing to the node's sum. */
  public void close() {
    publishBytes(0);
    isClosed = true;
  }

  private void publishBytes(long byteCount) {
    if (byteCount != publishedBytes && !isClosed) {
      memory.getUncommittedBytes().addAndGet(byteCount - publishedBytes);
      publishedBytes = byteCount;
    }
  }
}
