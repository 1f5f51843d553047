package dev.gtflow.protocol.cluster;

import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.wire.FormatLevel;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * This node's replica of the committed metadata. It may lag, but never goes back during one run.
 * Main loop only; collections iterate in a deterministic order.
 */
public interface ClusterView {
  /** Returns the random number that distinguishes this cluster from others, or 0 if unknown. */
  long getClusterId();

  /**
   * Returns a random number that changes whenever all servers may have restarted, or 0 if unknown.
   * They may then have been restored from older copies, so log entries that were read under another
   * history id may no longer exist.
   */
  default long getHistoryId() {
    return 0;
  }

  /**
   * Returns the {@link FormatLevel} that every node reads. A new feature must wait for its level.
   */
  default int getFeatureLevel() {
    return FormatLevel.MIN_RUNNING;
  }

  String getLocalNodeId();

  long getLocalStartId();

  /** Returns all nodes, in any state, ordered by identifier. */
  Collection<NodeInfo> getNodes();

  Optional<NodeInfo> findNode(String nodeId);

  /** Returns the servers of the committed membership, in any state, ordered by identifier. */
  List<NodeInfo> getServers();

  /** Returns the cause for each node that the controller keeps free of work because it is slow. */
  default Map<String, String> getSlowNodes() {
    return Map.of();
  }

  /** Returns the nodes that their hypervisor delays most. Others should relay. */
  default Set<String> getContendedNodeIds() {
    return Set.of();
  }

  /** Returns about how much memory the task's state needs, or 0 if that is negligible. */
  default long getStateBytes(TaskId task) {
    return 0;
  }

  /** Like {@link #getStateBytes}, but 0 for a stopped job, whose tasks load no keyed state. */
  default long getResidentStateBytes(TaskId task) {
    return 0;
  }

  /** Returns why no owner may run the task's job code until the task is restarted. */
  default Optional<String> findSuspensionCause(TaskId task) {
    return Optional.empty();
  }

  default StripeGroups getStripeGroups() {
    return StripeGroups.EMPTY;
  }

  default ClockSteps getClockSteps() {
    return ClockSteps.EMPTY;
  }

  default MachineQuota getMachineQuota() {
    return MachineQuota.UNLIMITED;
  }

  /** Returns how many servers count in a majority, and in the tolerance of new segments. */
  default int countServersInQuota() {
    return getMachineQuota().selectServers(getServers()).size();
  }

  Collection<JobInfo> getJobs();

  Optional<JobInfo> findJob(long jobId);

  Optional<JobInfo> findJob(String name);

  Optional<TaskAssignment> findAssignment(TaskId task);

  /** Returns the assignments to this run of this node. */
  Collection<TaskAssignment> getLocalAssignments();

  /** Calls {@code listener} after each batch of changes. */
  Cancellable addListener(Runnable listener);

  /** Returns a number that rises whenever a task of the job gets a new epoch. */
  default long sumEpochs(JobInfo job) {
    return job.sumEpochs(this::findAssignment);
  }

  /** Returns the address of the task's owner. */
  default Optional<Peer> findOwnerAddress(TaskId task) {
    return findOwner(task).map(NodeInfo::address);
  }

  default Optional<NodeInfo> findOwner(TaskId task) {
    return findAssignment(task).flatMap(assignment -> findNode(assignment.nodeId()));
  }
}
