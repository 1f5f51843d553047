package dev.gtflow.runtime.monitor;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.cluster.TaskLoad;
import dev.gtflow.protocol.env.Network;
import java.util.concurrent.atomic.AtomicLong;

/** Measures the {@link TaskLoad} of one epoch. The task's loop writes the volatile fields. */
public final class TaskMeter {
  /** For this long, the last commit and the last input describe the present. */
  private static final long MAX_AGE_NANOS = MILLISECONDS.toNanos(1200);

  private static final int SMOOTHING_SAMPLE_COUNT = 4;

  private final TimeAccount time;
  private volatile long stateBytes;
  private volatile CommitTiming commitTiming = CommitTiming.NONE;

  /** Since the last sample. On a lossy link most commits are fast, so the last one shows little. */
  private final AtomicLong longestCommitNanos = new AtomicLong();

  private long sampleNanos;
  private long sampledBusyNanos;
  private long inputNanos = Network.NEVER;
  private long inputBytes;
  private double inputByteNanos;
  private long inputLagNanos;
  private double inputBytesPerSecond;
  private double busyShare;

  TaskMeter(long startNanos) {
    sampleNanos = startNanos;
    time = new TimeAccount(startNanos);
  }

  TimeAccount getTime() {
    return time;
  }

  /** Called on the task's loop, after it has worked. */
  public void recordWork(long pinnedStateBytes, CommitTiming timing) {
    stateBytes = pinnedStateBytes;
    if (timing.lastEndNanos() != commitTiming.lastEndNanos()) {
      longestCommitNanos.accumulateAndGet(timing.lastDurationNanos(), Math::max);
    }
    commitTiming = timing;
  }

  /**
   * Weights the lag by size, so that a small producer's bad link is no evidence against the node.
   */
  public void recordInput(long nowNanos, int byteCount, long lagNanos) {
    inputNanos = nowNanos;
    inputBytes += byteCount + 1;
    inputByteNanos += (double) Math.max(0, lagNanos) * (byteCount + 1);
  }

  long getInputLagMillis(long nowNanos) {
    return nowNanos - inputNanos > MAX_AGE_NANOS ? 0 : NANOSECONDS.toMillis(inputLagNanos);
  }

  int getBusyPermille() {
    return (int) (1000 * busyShare);
  }

  /**
   * Ends a sampling period. A task that {@code isStalled} is behind for a cause other than its
   * node. A lag below {@code intervalNanos} is raised to it, since it shows only the phase of the
   * batches.
   */
  TaskLoad takeSample(
      TaskId task,
      long epoch,
      long nowNanos,
      long intervalNanos,
      boolean isStalled,
      long queueLagMillis,
      long storedBytes) {
    double periodNanos = (double) Math.max(1, nowNanos - sampleNanos);
    long totalBusyNanos = time.getBusyNanos(nowNanos);
    busyShare +=
        (Math.min(1, (double) (totalBusyNanos - sampledBusyNanos) / periodNanos) - busyShare)
            / SMOOTHING_SAMPLE_COUNT;
    inputBytesPerSecond +=
        (1e9 * (double) inputBytes / periodNanos - inputBytesPerSecond) / SMOOTHING_SAMPLE_COUNT;
    if (inputBytes > 0) {
      inputLagNanos = (long) (inputByteNanos / (double) inputBytes);
    }
    sampleNanos = nowNanos;
    sampledBusyNanos = totalBusyNanos;
    inputBytes = 0;
    inputByteNanos = 0;
    return new TaskLoad(
        task,
        epoch,
        isStalled ? 0 : Math.max(getInputLagMillis(nowNanos), NANOSECONDS.toMillis(intervalNanos)),
        (long) inputBytesPerSecond,
        computeCommitMillis(nowNanos),
        getBusyPermille(),
        time.getCpuPermille()
            + (TaskStatus.isBacklog(Math.max(queueLagMillis, getInputLagMillis(nowNanos)))
                ? time.getShares().state()
                : 0),
        stateBytes,
        storedBytes);
  }

  private long computeCommitMillis(long nowNanos) {
    CommitTiming timing = commitTiming;
    long nanos =
        Math.max(
            nowNanos - timing.lastEndNanos() > MAX_AGE_NANOS ? 0 : timing.lastDurationNanos(),
            timing.pendingStartNanos() == Network.NEVER
                ? 0
                : nowNanos - timing.pendingStartNanos());
    nanos = Math.max(nanos, longestCommitNanos.getAndSet(0));
    return nanos <= 0 ? 0 : 1 + NANOSECONDS.toMillis(nanos);
  }
}
