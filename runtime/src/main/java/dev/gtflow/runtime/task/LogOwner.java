package dev.gtflow.runtime.task;

import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.runtime.checkpoint.CheckpointSection;
import dev.gtflow.runtime.checkpoint.TaskLog;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** One epoch of the owner of a task's logs: the task, or after its end the sealed-log task. */
public interface LogOwner {
  TaskId getTaskId();

  long getEpoch();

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

  /** Opens a sink's output log under this epoch, at most once. It is closed with the task. */
  CompletableFuture<TaskLog> openOutputLog(String sinkName);

  /** Finds out whether any epoch has opened a sink's output log. */
  CompletableFuture<Boolean> hasOutputLog(String sinkName);

  CompletableFuture<Void> confirmOwnership();

  CompletableFuture<Void> confirmOwnershipForQuery();

  /**
   * Appends a checkpoint of one small section that depends on no other, also if the task is
   * read-only or suspended, or the disks are full. Does not call {@code section} while the log must
   * not change.
   */
  void tryCommitSection(String sectionName, Supplier<CheckpointSection> section);
}
