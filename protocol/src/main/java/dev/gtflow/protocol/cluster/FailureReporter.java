package dev.gtflow.protocol.cluster;

/** Connects the data path to failure detection. Main loop only; repeated reports are cheap. */
public interface FailureReporter {
  /** Reports that a node has not answered in time. The controller seeks corroboration. */
  void reportUnresponsive(String nodeId);

  /** Reports that a local task cannot commit, so that the controller may move it. */
  void reportCommitStall(TaskId task, long epoch);

  /** Restarts a local task on this node, if {@code epoch} is still its current one. */
  void requestNewEpoch(TaskId task, long epoch);

  /** Returns whether the node is down in the metadata, or unreachable from this node. */
  boolean isSuspected(String nodeId);
}
