package dev.gtflow.runtime.state;

/**
 * One task's share of the {@link StateMemory}, reported in steps to keep atomics off each record.
 */
final class MemoryAccount {
  static final long REPORT_STEP_BYTES = 16 << 10;

  private final StateMemory memory;
  private long usedBytes;
  private volatile long reportedBytes;
  private long largestValueBytes;

  MemoryAccount(StateMemory memory) {
    this.memory = memory;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Any thread may call this. */
  long getReportedBytes() {
    return reportedBytes;
  }

  boolean isNodeMemoryScarce() {
    return memory.isScarce();
  }

  boolean isNodeUnderPressure() {
    return memory.getUsedBytes() > memory.getLimitBytes() / 4;
  }

  /** Returns whether the node has room for the copies that a checkpoint makes of such a value. */
  boolean tryReserveLargeValue(int byteCount) {
    if (byteCount > largestValueBytes
        && byteCount <= StateCodec.MAX_VALUE_LIMIT_BYTES
        && memory.tryAddLargeValueBytes(byteCount - largestValueBytes)) {
      largestValueBytes = byteCount;
    }
    return byteCount <= largestValueBytes;
  }

  void close() {
    addBytes(-usedBytes);
    memory.removeLargeValueBytes(largestValueBytes);
    largestValueBytes = 0;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (Math.abs(usedBytes - reportedBytes) >= REPORT_STEP_BYTES || usedBytes == 0) {
      reportBytes();
    }
  }

  void reportBytes() {
    memory.addBytes(usedBytes - reportedBytes);
    reportedBytes = usedBytes;
  }
}
