package dev.gtflow.control.leader;

import dev.gtflow.control.metadata.Command;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.JobTable;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.control.raft.RaftGroup;
import dev.gtflow.control.raft.Voter;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.random.RandomGenerator;

/** Makes the Raft group match the servers in the metadata, and completes removals. */
final class MembershipManager {
  private final ControlContext context;
  private final RaftGroup raft;
  private final RandomGenerator random;

  MembershipManager(ControlContext context, RaftGroup raft) {
    this.context = context;
    this.raft = raft;
    random = context.environment().createRandom();
  }

  /**
   * Returns the next voter to add or remove. A lost incarnation is removed before its successor is
   * added, so that no machine is counted twice; otherwise additions come first.
   */
  Optional<RaftGroup.VoterChange> findVoterChange() {
    Map<String, Voter> votersById = new LinkedHashMap<>();
    raft.getVoters().forEach(voter -> votersById.put(voter.nodeId(), voter));
    for (NodeInfo server : context.replica().getServers()) {
      if (server.isRunning() && !votersById.containsKey(server.id())) {
        return Optional.of(new RaftGroup.VoterChange(Voter.of(server), /* isAddition= */ true));
      }
      votersById.remove(server.id(), Voter.of(server));
    }
    // A leader that is being removed hands over first.
    votersById.remove(context.replica().getLocalNodeId());
    // Dead voters go first: without a live one, those that remain might lack a majority.
    return votersById.values().stream()
        .min(Comparator.comparing(this::isRunning))
        .map(voter -> new RaftGroup.VoterChange(voter, /* isAddition= */ false));
  }

  private boolean isRunning(Voter voter) {
    return context
        .replica()
        .findNode(voter.nodeId())
        .filter(node -> node.isRunning() && Voter.of(node).equals(voter))
        .isPresent();
  }

  /** Returns a successor if this leader is draining. */
  Optional<Voter> findSuccessor() {
    Replica replica = context.replica();
    if (replica
        .findNode(replica.getLocalNodeId())
        .filter(node -> node.state() == NodeState.DRAINING)
        .isEmpty()) {
      return Optional.empty();
    }
    List<NodeInfo> servers =
        replica.getServers().stream().filter(server -> server.state() == NodeState.UP).toList();
    return servers.isEmpty()
        ? Optional.empty()
        : Optional.of(Voter.of(servers.get(random.nextInt(servers.size()))));
  }

  /** Returns a command for each leaving node that has no task, no vote and no shards any more. */
  List<Command> listCompletedRemovals(Metadata metadata) {
    return metadata.getNodeTable().getRecords().stream()
        .filter(NodeRecord::isLeaving)
        .map(record -> record.info().id())
        .filter(nodeId -> !isInUse(metadata.getJobTable(), nodeId))
        .<Command>map(Command.Unregister::new)
        .toList();
  }

  private boolean isInUse(JobTable jobs, String nodeId) {
    return jobs.countTasks(nodeId) > 0
        || raft.getVoters().stream().anyMatch(voter -> voter.nodeId().equals(nodeId))
        || jobs.getSegmentLists().values().stream()
            .flatMap(segmentList -> segmentList.segments().stream())
            .flatMap(segment -> segment.members().stream())
            .anyMatch(member -> member.nodeId().equals(nodeId));
  }
}
