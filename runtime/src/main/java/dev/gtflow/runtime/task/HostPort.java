package dev.gtflow.runtime.task;

import dev.gtflow.protocol.admin.RecordCount;
import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.runtime.checkpoint.CheckpointPage;
import dev.gtflow.runtime.state.KeyedStore;
import dev.gtflow.storage.Log;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;

/**
 * Everything that one epoch of a task asks of its host. The methods run on the main loop, so the
 * task calls them through {@link TaskLoop#callMainLoop} or {@link TaskLoop#executeOnMainLoop}.
 */
public interface HostPort {
  /** Opens a log under the task's epoch, once the task is its owner. It is closed with the task. */
  CompletableFuture<Log> openLog(LogId id);

  /** Finds out whether any epoch has opened the log {@code id}. */
  CompletableFuture<Boolean> hasLog(LogId id);

  /** Returns a standby's next entries, or empty if the rest must come from the task's own log. */
  CompletableFuture<Optional<CheckpointPage>> readCopiedPage();

  /**
   * Returns checkpoints of {@code source}, which a repartitioning replaces, or empty at their end.
   */
  CompletableFuture<Optional<CheckpointPage>> readImportedPage(TaskId source, long fromIndex);

  /** Completes when a child has fetched what its parents have checkpointed so far. */
  CompletableFuture<Void> prefetchParents();

  /** Returns the next checkpoints of a parent once it is final, or empty at their end. */
  CompletableFuture<Optional<CheckpointPage>> readParentPage(TaskId parent);

  /** Completes when the task's ancestors have delivered their output on a channel. */
  CompletableFuture<Void> awaitAncestors(String channelName);

  void reportMilestone(Milestone milestone);

  /** Completes when the node has memory for the pages of one more log replay. */
  CompletableFuture<Void> acquireReplayPermit();

  void releaseReplayPermit();

  /** Starts to deliver input and ticks to {@code taskLoop}, because the restore has ended. */
  void openMailbox(Executor taskLoop, Runnable onTick);

  /** Requests the next tick. */
  void scheduleTick();

  /** Returns the latest tick's interval. Unlike the other methods, any thread may call it. */
  long getTickIntervalNanos();

  /**
   * Delivers the input that the mailbox holds, and then returns the answers that arrive in time.
   */
  CompletableFuture<List<CutoffAges>> askSenders(List<GetCutoff> requests);

  /** Exports the chain's gauges until the task stops. */
  void addChainGauges(KeyedStore store, Supplier<List<RecordCount>> recordCounts);

  /** Lets the state of a closed task be collected. */
  void removeChainGauges();

  /**
   * Has the task restarted on another node, or runs {@code onRecurrence} if it failed there too.
   */
  void reportFailure(boolean isNodeFault, Runnable onRecurrence);

  /** Keeps the task suspended if it moves to another node. */
  void reportSuspension(String cause);

  /** Suspends the task also if the collections that its call caused have already moved it. */
  void reportAbortedCall(String cause, long abortNanos);
}
