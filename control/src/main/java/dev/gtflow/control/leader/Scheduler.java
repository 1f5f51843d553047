package dev.gtflow.control.leader;

import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.JobTable;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.NodeTable;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Decides which tasks must move and which nodes may take them; {@link Placement} pairs them. */
final class Scheduler {
  private static final int NODES_PER_REBALANCING_MOVE = 16;

  /** Per failure timeout. Stalls on many nodes indicate overload, not a fault of each. */
  private static final int MAX_STALLED_NODE_COUNT = 4;

  /** A failover of more than this fraction of all tasks always gets its whole recovery time. */
  private static final double MASS_FAILOVER_FRACTION = 1.0 / 16;

  private final ControlContext context;
  private final FailureArbiter arbiter;
  private final FailoverBackoff backoff;
  private final MovePreparer preparer;
  private final BrokenLinkTable brokenLinks;
  private final IsolationHistory isolations = new IsolationHistory();
  private final ClientLinkTable clientLinks = new ClientLinkTable();
  private final CommitStallTable commitStalls;
  private final Map<TaskId, Long> stalledEpochs = new HashMap<>();
  private final Set<String> stalledNodeIds = new HashSet<>();
  private final StalledNodeHistory stallHistory;
  private final RebalanceTimer rebalanceTimer = new RebalanceTimer();

  Scheduler(
      ControlContext context,
      FailureArbiter arbiter,
      FailoverBackoff backoff,
      MovePreparer preparer) {
    this.preparer = preparer;
    this.context = context;
    this.arbiter = arbiter;
    this.backoff = backoff;
    commitStalls = new CommitStallTable(this::isMajority);
    stallHistory = new StalledNodeHistory(this::isMajority);
    brokenLinks = new BrokenLinkTable(context.timeouts());
  }

  void addBrokenLinks(LeaderInput.BrokenLinks report) {
    long now = context.getLoop().nowNanos();
    ClusterView view = context.replica();
    view.findNode(report.reporterId())
        .ifPresent(
            reporter ->
                report.nodeIds().stream()
                    .flatMap(nodeId -> view.findNode(nodeId).stream())
                    .filter(NodeInfo::isRunning)
                    .forEach(peer -> brokenLinks.addReport(reporter, peer, now)));
  }

  /** Returns whether the report has made moves due. */
  boolean addBrokenClientLink(LeaderInput.BrokenClientLink report) {
    NodeTable nodes = context.replica().getMetadata().getNodeTable();

    // Clients report every 2 s. With a multiple of that, jitter would often cost another report.
    long delayNanos = context.timeouts().getLinkDelayNanos(3) / 2;
    return nodes
        .findRecord(report.nodeId())
        .filter(node -> node.info().isRunning() && !arbiter.isUnderInvestigation(node.info()))
        .map(
            node ->
                clientLinks.addReport(
                    node, nodes.getRecords().size(), context.getLoop().nowNanos(), delayNanos))
        .orElse(false);
  }

  /** Returns whether the report has made a move due. */
  boolean addCommitStall(LeaderInput.CommitStall report) {
    long now = context.getLoop().nowNanos();
    JobTable jobs = context.replica().getMetadata().getJobTable();
    if (!jobs.isCurrentEpoch(report.task(), report.epoch())) {
      context.metrics().countStaleEpochRejection(ControlContext.COMPONENT);
      return false;
    }
    long failureNanos = context.timeouts().getFailureNanos();
    // A takeover needs several commits, so it would stall for longer than this task does.
    rebalanceTimer.postponeStep(now, failureNanos);
    String ownerId = jobs.findAssignment(report.task()).orElseThrow().nodeId();
    if (!commitStalls.addReport(report, ownerId, now, failureNanos)
        || (stalledNodeIds.size() == MAX_STALLED_NODE_COUNT && !stalledNodeIds.contains(ownerId))) {
      return false;
    }
    if (stalledNodeIds.add(ownerId)) {
      backoff.recordFailure(ownerId, now);
      stallHistory.recordStall(ownerId, now);
      context.getLoop().schedule(failureNanos, () -> stalledNodeIds.remove(ownerId));
    }
    stalledEpochs.put(report.task(), report.epoch());
    return true;
  }

  /** Returns the new owners that {@code draft} calls for. */
  Map<TaskId, String> planMoves(Metadata draft) {
    long now = context.getLoop().nowNanos();
    brokenLinks.removeLinksOfEndedRuns(draft.getNodeTable());
    Set<String> unreachableIds = clientLinks.listIsolatedIds(draft.getNodeTable(), now);
    Predicate<NodeInfo> isUp =
        node -> node.state() == NodeState.UP && !unreachableIds.contains(node.id());
    Placement placement = new Placement(draft, isolations::wasIsolated);
    BrokenLinkTable.Cover cover =
        brokenLinks.chooseCover(
            nodeId ->
                draft
                    .getNodeTable()
                    .findNode(nodeId)
                    .filter(isUp.and(node -> !arbiter.isUnderInvestigation(node)))
                    .isPresent(),
            placement::countTasks,
            context.replica().getServers().size(),
            now);
    isolations.recordIsolatedNodes(cover.isolatedIds(), now);
    Set<String> reportedIds = clientLinks.listReportedIds(now);
    Predicate<NodeInfo> isUsable = isUp.and(node -> !cover.isolatedIds().contains(node.id()));
    Predicate<NodeInfo> isHealthy = isUsable.and(node -> !arbiter.isInDoubt(node));
    Predicate<NodeInfo> isUnreported =
        isHealthy.and(
            node -> !cover.suspectedIds().contains(node.id()) && !reportedIds.contains(node.id()));

    if (context.hasHotStandbys()) {
      placement.assignOrphansToStandbys(isUnreported);
    }
    for (Predicate<NodeInfo> isTarget : List.of(isUnreported, isHealthy, isUsable)) {
      placement.assignOrphans(isTarget);
      placement.evacuateNodes(isUsable.negate(), isTarget);
    }
    placement.evacuateNodes(
        node -> node.state() == NodeState.DRAINING, node -> node.state() == NodeState.UP);
    placement.assignOrphans(NodeInfo::isRunning);
    placement.moveTasks(
        task -> draft.getJobTable().isCurrentEpoch(task, stalledEpochs.getOrDefault(task, 0L)),
        isUnreported);
    Set<TaskId> stalledTasks = Set.copyOf(stalledEpochs.keySet());
    stalledEpochs.clear();
    preparer.removeObsolete(draft, isHealthy);
    if (!placement.getMoves().isEmpty()) {
      postponeRebalancing(draft, placement.getMoves().size(), now);
    } else if (rebalanceTimer.isStepDue(now) && !preparer.isPreparing()) {
      rebalanceTimer.clearDeadline();
      int nodeCount = draft.getNodeTable().getRecords().size();
      int maxMoveCount = 1 + nodeCount / NODES_PER_REBALANCING_MOVE;
      placement.rebalanceTasks(
          isUnreported.and(
              node -> isSettled(node, now) && !isolations.isExcluded(node.id(), nodeCount)),
          maxMoveCount);
    }
    Predicate<NodeInfo> isWorking =
        isHealthy.or(node -> node.state() == NodeState.DRAINING && !arbiter.isInDoubt(node));
    Map<TaskId, String> moves =
        preparer.selectDueMoves(
            draft,
            placement.getMoves(),
            owner ->
                !stalledTasks.contains(owner.task())
                    && draft
                        .getNodeTable()
                        .findRun(owner.nodeId(), owner.startId())
                        .filter(isWorking)
                        .isPresent());
    if (!moves.isEmpty() || !placement.getMoves().isEmpty()) {
      rebalanceTimer.postponeStep(now, getRebalanceIntervalNanos());
    }
    return moves;
  }

  /** Returns whether the passing of time alone may make a move due. */
  boolean isWaiting() {
    long now = context.getLoop().nowNanos();
    return !rebalanceTimer.isStepDue(now)
        || !brokenLinks.isEmpty()
        || !clientLinks.isEmpty()
        || !isolations.isEmpty()
        || context.replica().getNodes().stream()
            .anyMatch(
                node -> node.isRunning() && (!isSettled(node, now) || arbiter.isInDoubt(node)));
  }

  long getRebalanceIntervalNanos() {
    return 2 * context.timeouts().getHeartbeatNanos();
  }

  private void postponeRebalancing(Metadata draft, int failoverCount, long nowNanos) {
    if (failoverCount > MASS_FAILOVER_FRACTION * draft.getJobTable().getAssignments().size()) {
      rebalanceTimer.clearDeadline();
    }
    int nodeCount = draft.getNodeTable().getRecords().size();
    rebalanceTimer.postponeStep(
        nowNanos, getRebalanceIntervalNanos() + context.timeouts().getRecoveryNanos(nodeCount));
  }

  /** Returns whether {@code nodeIds} are most of the nodes, and run on most of the machines. */
  private boolean isMajority(Set<String> nodeIds) {
    List<NodeInfo> nodes = context.replica().getNodes();
    return nodeIds.size() > nodes.size() / 2
        && countMachines(nodes.stream().filter(node -> nodeIds.contains(node.id())))
            > countMachines(nodes.stream()) / 2;
  }

  private static long countMachines(Stream<NodeInfo> nodes) {
    return nodes.map(NodeInfo::machine).distinct().count();
  }

  private boolean isSettled(NodeInfo node, long nowNanos) {
    return backoff.isSettled(node.id(), nowNanos) && !stallHistory.isExcluded(node.id(), nowNanos);
  }
}
