package dev.gtflow.control.follower;

import dev.gtflow.control.metadata.Command;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.List;

/** What any node may tell the leader. Delivery is unreliable, so senders repeat it. */
public sealed interface LeaderInput {
  /** Commands to commit. */
  record Proposal(List<Command> commands) implements LeaderInput {}

  /** A watched run of a node has been silent for {@code silenceNanos}, or refuses connections. */
  record Suspicion(String nodeId, long startId, long silenceNanos) implements LeaderInput {}

  /** The reporter has long failed to reach these nodes, although they are up in the metadata. */
  record BrokenLinks(String reporterId, List<String> nodeIds) implements LeaderInput {}

  /** A task cannot commit. */
  record CommitStall(TaskId task, long epoch) implements LeaderInput {}

  /** A client cannot reach the node. */
  record BrokenClientLink(String nodeId) implements LeaderInput {}
}
