package dev.gtflow.runtime.state;

import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The estimated heap bytes of all keyed state on one node, and their limit, as one job sees them.
 * Thread-safe.
 */
public final class StateMemory {
  /** Jobs within their share may exceed the limit by this fraction of it. */
  private static final int OVERDRAFT_DIVISOR = 4;

  private static final int HEADROOM_DIVISOR = 16;

  private final long limitBytes;
  private final AtomicLong usedBytes;
  private final AtomicLong uncommittedBytes;
  private final Map<String, Long> bytesByJob;
  private final String jobName;

  public StateMemory(long limitBytes) {
    this(limitBytes, new AtomicLong(), new AtomicLong(), new ConcurrentSkipListMap<>(), "");
  }

  private StateMemory(
      long limitBytes,
      AtomicLong usedBytes,
      AtomicLong uncommittedBytes,
      Map<String, Long> bytesByJob,
      String jobName) {
    this.limitBytes = limitBytes;
    this.usedBytes = usedBytes;
    this.uncommittedBytes = uncommittedBytes;
    this.bytesByJob = bytesByJob;
    this.jobName = jobName;
  }

  /** Returns a view of the same memory whose use counts toward the share of a job. */
  public StateMemory forJob(String name) {
    return new StateMemory(limitBytes, usedBytes, uncommittedBytes, bytesByJob, name);
  }

  public long getLimitBytes() {
    return limitBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getJobBytes(String name) {
    return bytesByJob.getOrDefault(name, 0L);
  }

  public boolean isExhausted() {
    return usedBytes.get() > limitBytes;
  }

  /**
   * Returns whether this job's state must stop growing. A job may use any free memory, but when
   * there is none, only those above an equal share pause at once.
   */
  public boolean isShareExhausted() {
    return exceedsShare(limitBytes);
  }

  /** Returns whether more state would soon make tasks spill or pause. */
  public boolean isScarce() {
    return usedBytes.get() > limitBytes - limitBytes / HEADROOM_DIVISOR * 2;
  }

  /** Leaves room for the changes of one checkpoint. */
  boolean isShareNearlyExhausted() {
    return exceedsShare(limitBytes - limitBytes / HEADROOM_DIVISOR);
  }

  private boolean exceedsShare(long maxBytes) {
    return usedBytes.get() > maxBytes
        && (getJobBytes(jobName) > maxBytes / Math.max(1, bytesByJob.size())
            || usedBytes.get() - maxBytes > maxBytes / OVERDRAFT_DIVISOR);
  }

  /** Returns the stall cause of an input that the limit has paused. */
  public String describeLimit() {
    return "keyed state uses "
        + usedBytes.get()
        + " bytes on this node, above the limit of "
        + limitBytes
        + bytesByJob.entrySet().stream()
            .max(Map.Entry.comparingByValue())
            .map(job -> ", and job \"%s\" has %d of them".formatted(job.getKey(), job.getValue()))
            .orElse("")
        + "; add nodes or raise the heap size";
  }

  /** Returns the sum of all {@link UncommittedChanges} of the node. */
  AtomicLong getUncommittedBytes() {
    return uncommittedBytes;
  }

  public void addBytes(long byteCount) {
    usedBytes.addAndGet(byteCount);
    if (byteCount != 0) {
      bytesByJob.merge(
          jobName, byteCount, (first, second) -> first + second == 0 ? null : first + second);
    }
  }
}
