package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.checkpoint.TaskLog;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One epoch of one task, as its components see it. Call it on the task's loop only. */
public interface TaskContext {
  TaskId getTaskId();

  long getEpoch();

  TaskGroup getGroup();

  /** Returns the job as of this epoch's start. New code or a new plan takes a new epoch. */
  JobInfo getJob();

  /**
   * Returns the task's loop. After each of its actions the task retries paused input and schedules
   * a checkpoint for any changes. Actions and timers are dropped once the task has stopped.
   */
  EventLoop getLoop();

  /**
   * Returns whether input is processed and checkpointed. It is not while the task restores, is
   * suspended or is read-only; committed output is still served in the last two states.
   */
  boolean isProcessing();

  /** Returns whether a repartitioning has replaced this task for good. It still checkpoints. */
  boolean isRetired();

  /** Returns whether a split or merge has replaced this task, which still serves its sinks. */
  boolean isClosed();

  /**
   * Returns the tasks of this group from which {@link TaskComponent#listParentSections} may read.
   */
  List<RangeMap.Entry> listParents();

  /** Returns the cluster's present feature level, at which sections are written. */
  int getFeatureLevel();

  /** Returns whether the task has stopped processing because of a failure. */
  boolean isSuspended();

  /** Registers a component, which a {@link TaskRouter} finds by its exact class. Install only. */
  void addComponent(TaskComponent component);

  /** Registers the owner of the checkpoint section {@code sectionName}. Install only. */
  void addParticipant(String sectionName, CheckpointParticipant participant);

  /** Returns the queue that feeds the records of a source of this task into the chain. */
  InputQueue getSourceQueue(String sourceName);

  /** Sets the destination of a sink of this task. Install only. */
  void setSinkWriter(String sinkName, SinkWriter writer);

  /** Opens a sink's output log under this epoch, at most once. It is closed with the task. */
  CompletableFuture<TaskLog> openOutputLog(String sinkName);

  /** Finds out whether any epoch has opened a sink's output log. */
  CompletableFuture<Boolean> hasOutputLog(String sinkName);

  /** Returns empty if the task writes no checkpoints, or has not opened its log yet. */
  Optional<TaskLog> findCheckpointLog();

  /** See {@link TaskLog#confirmOwnership}; applies to the checkpoint log. */
  default CompletableFuture<Void> confirmOwnership() {
    return findCheckpointLog()
        .map(TaskLog::confirmOwnership)
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  /** See {@link TaskLog#confirmOwnershipForQuery}; applies to the checkpoint log. */
  default CompletableFuture<Void> confirmOwnershipForQuery() {
    return findCheckpointLog()
        .map(TaskLog::confirmOwnershipForQuery)
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  /** Sends from the main loop. The sends of one pass of the task's loop share one wake-up. */
  void send(Peer peer, Message message);

  /**
   * Runs {@code action} on the main loop, in order with {@link #send}, unless the task has stopped
   * by then.
   */
  void executeOnMainLoop(Runnable action);

  /** Returns the time between the ticks at which the task checkpoints its changes. */
  long getCheckpointIntervalNanos();

  /** Checkpoints once the queued input is processed, because a sender is waiting for that. */
  void requestCheckpoint();

  /**
   * Appends a checkpoint of one small section that depends on no other, also if the task is
   * read-only or suspended, or the disks are full. Does not call {@code section} while the log must
   * not change.
   */
  void tryCommitSection(String sectionName, Supplier<CheckpointSection> section);

  /** Records the age of a producer's oldest unacknowledged record, for status and metrics. */
  void reportProducerLag(String sourceName, String producerId, long lagMillis, long backlogBytes);

  /** Stops processing and checkpointing until the next epoch, and shows {@code cause} in status. */
  void suspend(String cause);
}
