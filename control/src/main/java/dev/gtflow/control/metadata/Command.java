package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import dev.gtflow.protocol.wire.Tag;
import java.util.List;
import java.util.Map;

/** One step of the metadata state machine. Those that nodes submit may be repeated. */
public sealed interface Command {
  /** The content of one Raft entry. */
  record Batch(List<Command> commands) {}

  /**
   * Begins a Raft term, which the random {@code clusterId} identifies. The first term's is also
   * that of the cluster; it lists the {@code bootstrapVoters} as servers that are down. Each term
   * raises the cluster's level to at least {@code featureLevel}.
   */
  @Tag(1)
  record BeginTerm(
      int term,
      String leaderId,
      long clusterId,
      List<ServerAddress> bootstrapVoters,
      @Since(FormatLevel.V3) int featureLevel)
      implements Command {}

  /**
   * Announces a running node. It is ignored if the node's record changed after {@code
   * observedIndex}, so that a delayed message cannot revive an earlier run.
   */
  @Tag(4)
  record Register(NodeInfo node, long observedIndex) implements Command {}

  /** Declares one run of a node failed. */
  @Tag(2)
  record MarkDown(String nodeId, long startId, String cause, long timeMillis) implements Command {}

  /** Gives each task the node with the mapped identifier as its owner, under a new epoch. */
  @Tag(0)
  record Assign(Map<TaskId, String> owners) implements Command {}

  /** Completes the removal of a node. */
  @Tag(6)
  record Unregister(String nodeId) implements Command {}

  /**
   * A change whose sender awaits the outcome. It is applied once per {@code sequence}.
   *
   * @param firstPendingSequence the sender has seen the outcome of every lower sequence
   */
  @Tag(5)
  record Request(
      String nodeId, long startId, long sequence, long firstPendingSequence, Change change)
      implements Command {}

  /** Tells operators why a node that stays up loses its tasks. */
  @Tag(3)
  record RecordFailover(String nodeId, String cause, long timeMillis) implements Command {}

  /** Replaces the stripe groups. */
  @Tag(7)
  record SetStripeGroups(StripeGroups groups) implements Command {}

  /** Publishes the Raft membership. */
  @Tag(8)
  record SetVoters(VoterSummary voters) implements Command {}

  /** Changes the history id, after a restart that may have restored the servers from copies. */
  @Tag(9)
  record BeginHistory() implements Command {}

  /** Records why a node is slow; an empty {@code cause} means that it has passed a test. */
  @Tag(20)
  record SetSlowness(String nodeId, String cause) implements Command {}

  /** Records the state sizes that have changed. */
  @Tag(21)
  record SetStateBytes(Map<TaskId, Long> stateBytes) implements Command {}

  /** Replaces the set of the nodes that their hypervisor delays most. */
  @Tag(22)
  record SetContendedNodes(List<String> nodeIds) implements Command {}

  /** Records a capacity that differs from the one with which the node has registered. */
  @Tag(23)
  record SetCapacity(String nodeId, Capacity capacity) implements Command {}
}
