package dev.gtflow.runtime.state.memory;

/**
 * One task's share of the {@link StateMemory}, reported in steps to keep atomics off each record.
 */
public final class MemoryAccount {
  /** The limit of one value, whatever the node's memory. */
  public static final int MAX_VALUE_BYTES = 512 << 20;

  private static final long REPORT_STEP_BYTES = 16 << 10;

  private final StateMemory memory;
  private long usedBytes;
  private volatile long reportedBytes;
  private long largestValueBytes;

  public MemoryAccount(StateMemory memory) {
    this.memory = memory;
  }

  public long getUsedBytes() {
    return usedBytes;
  }

  /** Any thread may call this. */
  public long getReportedBytes() {
    return reportedBytes;
  }

  public boolean isNodeMemoryScarce() {
    return memory.isScarce();
  }

  public boolean isNodeUnderPressure() {
    return memory.getUsedBytes() > memory.getLimitBytes() / 4;
  }

  /** Returns whether the node has room for the copies that a checkpoint makes of such a value. */
  public boolean tryReserveLargeValue(int byteCount) {
    if (byteCount > largestValueBytes
        && byteCount <= MAX_VALUE_BYTES
        && memory.tryAddLargeValueBytes(byteCount - largestValueBytes)) {
      largestValueBytes = byteCount;
    }
    return byteCount <= largestValueBytes;
  }

  public void close() {
    addBytes(-usedBytes);
    memory.removeLargeValueBytes(largestValueBytes);
    largestValueBytes = 0;
  }

  public void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (Math.abs(usedBytes - reportedBytes) >= REPORT_STEP_BYTES || usedBytes == 0) {
      reportBytes();
    }
  }

  public void reportBytes() {
    memory.addBytes(usedBytes - reportedBytes);
    reportedBytes = usedBytes;
  }
}
