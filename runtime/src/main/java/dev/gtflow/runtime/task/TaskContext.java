package dev.gtflow.runtime.task;

import dev.gtflow.api.internal.plan.LoadedJob;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.range.RangeMap;
import dev.gtflow.runtime.checkpoint.CheckpointParticipant;
import dev.gtflow.runtime.checkpoint.TaskLog;
import dev.gtflow.storage.Log;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One epoch of one task, as its components see it. Call it on the task's loop only. */
public interface TaskContext extends LogOwner {
  TaskGroup getGroup();

  /** Returns the job as of this epoch's start. New code or a new plan takes a new epoch. */
  JobInfo getJob();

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

  /** Returns the job's code once it is loaded, unless this epoch runs none. */
  Optional<LoadedJob> findCode();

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

  /** Lets this loop use a log that {@code opener} opens on the main loop. The caller closes it. */
  CompletableFuture<TaskLog> bridgeLog(Supplier<CompletableFuture<Log>> opener);

  /** Returns empty if the task writes no checkpoints, or has not opened its log yet. */
  Optional<TaskLog> findCheckpointLog();

  /** See {@link TaskLog#confirmOwnership}; applies to the checkpoint log. */
  @Override
  default CompletableFuture<Void> confirmOwnership() {
    return findCheckpointLog()
        .map(TaskLog::confirmOwnership)
        .orElseGet(() -> CompletableFuture.completedFuture(null));
  }

  /** See {@link TaskLog#confirmOwnershipForQuery}; applies to the checkpoint log. */
  @Override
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

  /** Records the age of a producer's oldest unacknowledged record, for status and metrics. */
  void reportProducerLag(String sourceName, String producerId, long lagMillis, long backlogBytes);

  /** Stops processing and checkpointing until the next epoch, and shows {@code cause} in status. */
  void suspend(String cause);
}
