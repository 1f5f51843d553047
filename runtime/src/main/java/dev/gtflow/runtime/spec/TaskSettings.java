package dev.gtflow.runtime.spec;

import dev.gtflow.protocol.env.HeapShares;
import dev.gtflow.runtime.checkpoint.CheckpointLimits;
import java.time.Duration;

/**
 * The memory bounds of each task, and its intervals before {@link CheckpointSchedule} scales them.
 *
 * @param sourceCheckpointInterval for tasks with a source. They take most of the latency budget,
 *     because their input is continuous and their cost grows with the number of checkpoints.
 * @param downstreamCheckpointInterval the least for other tasks, whose input arrives in bursts
 * @param retainedOutputBytes unacknowledged output, divided equally among the outbound channels
 * @param creditBudgetBytes granted input, divided equally among the inbound channels
 * @param reservedCreditBytes input that needs no grant, per channel, divided equally among the
 *     senders; the same on all nodes
 * @param wakeUpBytes batched input is held on the main loop until the tick or until this size
 * @param stateMemoryBytes keyed state of all tasks of the node together
 */
public record TaskSettings(
    Duration sourceCheckpointInterval,
    Duration downstreamCheckpointInterval,
    long retainedOutputBytes,
    long creditBudgetBytes,
    int reservedCreditBytes,
    int wakeUpBytes,
    CheckpointLimits checkpointLimits,
    long stateMemoryBytes) {

  public static final TaskSettings DEFAULT =
      new TaskSettings(
          Duration.ofMillis(250),
          Duration.ofMillis(250).dividedBy(8),
          64 << 20,
          8 << 20,
          2 << 20,
          1 << 20,
          CheckpointLimits.DEFAULT,
          1L << 30);

  /** Processing this much input takes about 10 ms, by which it can delay a checkpoint. */
  private static final int MAX_WAKE_UP_BYTES = 4 << 20;

  /** Returns these settings with 40% of the heap for state, and buffers that fit the rest. */
  public TaskSettings limitToHeap(long heapBytes) {
    return new TaskSettings(
        sourceCheckpointInterval,
        downstreamCheckpointInterval,
        Math.min(retainedOutputBytes, heapBytes / 16),
        Math.min(creditBudgetBytes, heapBytes / 32),
        reservedCreditBytes,
        (int) Math.max(wakeUpBytes, Math.min(MAX_WAKE_UP_BYTES, heapBytes / 768)),
        checkpointLimits,
        new HeapShares(heapBytes).getStateBytes());
  }

  /** Returns these settings with another source interval, and an eighth of it downstream. */
  public TaskSettings withCheckpointInterval(Duration interval) {
    return new TaskSettings(
        interval,
        interval.dividedBy(8),
        retainedOutputBytes,
        creditBudgetBytes,
        reservedCreditBytes,
        wakeUpBytes,
        checkpointLimits,
        stateMemoryBytes);
  }
}
