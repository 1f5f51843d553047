package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.range.RangeStep;
import dev.gtflow.protocol.wire.Bytes;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Changes jobs. Main loop only. Each call retries until its outcome is known, and completes once
 * the local {@link ClusterView} shows it.
 */
public interface JobCatalog extends RangeCatalog {
  /** Error code: the name is in use, the job is missing, or its version is not the expected one. */
  String JOB_CONFLICT = "job_conflict";

  /** Error code of {@link #updateUnmovedJob}. */
  String TASK_MOVED = "task_moved";

  /** Error code: a job keeps running until the children of its splits and merges have started. */
  String RANGES_CHANGING = "ranges_changing";

  /** Error code: the precondition of a {@link RangeStep} does not hold, or no longer does. */
  String RANGE_CONFLICT = "range_conflict";

  /**
   * Creates a job with a new identifier, and assigns its tasks. It is a conflict if a job has been
   * created that the local view does not show yet, even one that has been deleted again.
   */
  CompletableFuture<JobInfo> createJob(
      String name, JobState state, List<TaskGroup> groups, Bytes definition);

  /**
   * Replaces the job that has the identifier and version of {@code job}. New groups are assigned;
   * omitted groups are deleted with their logs. The others keep their stored layouts.
   *
   * @param restartTasks whether every remaining task gets a new epoch in the same commit
   */
  CompletableFuture<JobInfo> updateJob(JobInfo job, boolean restartTasks);

  /**
   * Replaces the job and restarts its tasks, if {@link ClusterView#sumEpochs} is still {@code
   * expectedEpochSum}.
   */
  CompletableFuture<JobInfo> updateUnmovedJob(JobInfo job, long expectedEpochSum);

  /** Deletes the job and its logs, if it exists. */
  CompletableFuture<Void> deleteJob(long jobId);

  /** Gives the task a new epoch, if {@code epoch} is still its current one. */
  CompletableFuture<Void> restartTask(TaskId task, long epoch);

  /** Gives each task of the job that has an owner at least the epoch {@code minEpoch}. */
  CompletableFuture<Void> raiseEpochs(long jobId, long minEpoch);

  /**
   * Stores the reading from which the age of the jobs' records continues after a full restart.
   *
   * @param isAfterOutage whether wall clocks measured the steady time since the last stored reading
   */
  CompletableFuture<Void> recordTime(ClockReading reading, boolean isAfterOutage);

  /** Returns the last reading of {@link #recordTime} that the local view shows. */
  Optional<ClockReading> findRecordedTime();

  /** Like {@link #changeRanges}, but refused unless the job still has this version. */
  CompletableFuture<Void> beginRangeChange(JobInfo job, int groupId, RangeStep.Begin step);
}
