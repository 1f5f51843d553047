package dev.gtflow.protocol.cluster;

import java.util.concurrent.CompletableFuture;

/** Connects the data path to failure detection. Main loop only; repeated reports are cheap. */
public interface FailureReporter {
  /** Reports that a node has not answered in time. The controller confirms it by probes. */
  void reportUnresponsive(String nodeId);

  /** Reports that a local task cannot commit, so that the controller may move it. */
  void reportCommitStall(TaskId task, long epoch);

  /**
   * Reports a failure of a local task that this node may have caused, so that the task moves.
   *
   * @param isNodeFault whether the job is known not to be the cause
   * @param onRecurrence runs instead if the task has just failed on another healthy node too
   */
  default void reportTaskFailure(
      TaskId task, long epoch, boolean isNodeFault, Runnable onRecurrence) {
    onRecurrence.run();
  }

  /**
   * Records that job code has suspended a task, unless {@code epoch} is superseded, so that later
   * owners keep it suspended. Completes when the cluster view shows the outcome.
   */
  default CompletableFuture<?> reportSuspension(TaskId task, long epoch, String cause) {
    return CompletableFuture.completedFuture(null);
  }

  /** Restarts a local task on this node, if {@code epoch} is still its current one. */
  void requestNewEpoch(TaskId task, long epoch);

  /** Returns whether the node is down in the metadata, or unreachable from this node. */
  boolean isSuspected(String nodeId);
}
