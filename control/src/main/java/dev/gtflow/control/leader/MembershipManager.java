package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;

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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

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
   * Makes the servers that are not being removed the target of Raft's membership changes. Those
   * beyond their machine's quota stay learners, until one of its voters is down.
   */
  void updateVoters() {
    Replica replica = context.replica();
    Set<String> voterIds = listVoterIds();
    Predicate<NodeInfo> isVoter = server -> voterIds.contains(server.id());
    Comparator<NodeInfo> preference =
        Comparator.comparing(
                (NodeInfo server) ->
                    !server.isRunning() || (server.hasFault() && !isVoter.test(server)))
            .thenComparing(server -> !isVoter.test(server))
            .thenComparing(NodeInfo::hasFault)
            .thenComparing(server -> !server.id().equals(replica.getLocalNodeId()));
    Set<String> selectedIds =
        replica
            .getMachineQuota()
            .selectServers(replica.getServers().stream().sorted(preference).toList())
            .stream()
            .map(NodeInfo::id)
            .collect(Collectors.toSet());
    Map<Boolean, List<Voter>> members =
        replica.getServers().stream()
            .map(Voter::of)
            .collect(Collectors.partitioningBy(member -> selectedIds.contains(member.nodeId())));
    raft.setTargetMembers(requireNonNull(members.get(true)), requireNonNull(members.get(false)));
  }

  private Set<String> listVoterIds() {
    return raft.getVoters().stream().map(Voter::nodeId).collect(Collectors.toSet());
  }

  /**
   * Returns a successor if this leader is draining or slow, or if it must drive a reconfiguration
   * but may not reach the job's tasks.
   */
  Optional<Voter> findSuccessor(HealthMonitor health) {
    Replica replica = context.replica();
    boolean needsAllLinks =
        health.isBlamedForBrokenLink(replica.getLocalNodeId())
            && replica.getJobs().stream().anyMatch(job -> job.state().isReconfiguring());
    if (!needsAllLinks
        && replica
            .findNode(replica.getLocalNodeId())
            .filter(
                node ->
                    node.state() == NodeState.DRAINING
                        || replica.getSlowNodes().containsKey(node.id()))
            .isEmpty()) {
      return Optional.empty();
    }
    Set<String> voterIds = listVoterIds();
    List<NodeInfo> servers =
        replica.getServers().stream()
            .filter(
                server ->
                    server.state() == NodeState.UP
                        && voterIds.contains(server.id())
                        && !(needsAllLinks && health.hasBrokenLink(server.id()))
                        && !replica.getSlowNodes().containsKey(server.id()))
            .toList();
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
        || listVoterIds().contains(nodeId)
        || jobs.getSegmentLists().values().stream()
            .flatMap(segmentList -> segmentList.segments().stream())
            .flatMap(segment -> segment.members().stream())
            .anyMatch(member -> member.nodeId().equals(nodeId));
  }
}
