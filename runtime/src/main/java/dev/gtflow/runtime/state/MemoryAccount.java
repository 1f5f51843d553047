package dev.gtflow.runtime.state;

/**
 * One task's share of the {@link StateMemory}, reported in steps to keep atomics off each record.
 */
final class MemoryAccount {
  private static final long REPORT_STEP_BYTES = 16 << 10;

  private final StateMemory memory;
  private long usedBytes;
  private long reportedBytes;

  MemoryAccount(StateMemory memory) {
    this.memory = memory;
  }

  long getUsedBytes() {
    return usedBytes;
  }

  boolean isNodeUnderPressure() {
    return memory.getUsedBytes() > memory.getLimitBytes() / 4;
  }

  void addBytes(long byteCount) {
    usedBytes += byteCount;
    if (Math.abs(usedBytes - reportedBytes) >= REPORT_STEP_BYTES || usedBytes == 0) {
      memory.addBytes(usedBytes - reportedBytes);
      reportedBytes = usedBytes;
    }
  }
}
