package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.StandbyPlacement;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * One round of choosing owners. Each group is spread evenly, and then all chain tasks are, so that
 * with as many nodes as chain tasks each node runs one. Relay and artifact tasks are mostly idle,
 * and only break ties.
 *
 * <p>A failover prefers nodes that already run the task's group, or else its job. They have the
 * code compiled, and use the links that the task needs, so a broken one is reported already. Nobody
 * knows the links of an idle node. Rebalancing fills those later.
 */
final class Placement {
  private static final Comparator<NodeLoad> LIGHTEST_FIRST =
      Comparator.<NodeLoad>comparingInt(load -> load.groupTaskCount)
          .thenComparingInt(load -> load.chainTaskCount)
          .thenComparing(load -> load.isLastChoice)
          .thenComparingInt(load -> load.dutyCount)
          .thenComparingInt(load -> load.machine.chainTaskCount)
          .thenComparingInt(load -> load.taskCount);

  /** Every node fetches the jar at once, and a server already has connections to them. */
  private static final Comparator<NodeLoad> SERVERS_FIRST =
      Comparator.<NodeLoad, NodeRole>comparing(load -> load.node.role())
          .thenComparing(LIGHTEST_FIRST);

  /**
   * A failover prefers a node only up to this multiple of an even share of the tasks. Losing half
   * of the nodes takes two shares, and earlier failovers may not be rebalanced yet.
   */
  private static final int MAX_FAILOVER_SHARES = 3;

  private static final class MachineLoad {
    int chainTaskCount;
  }

  private static final class NodeLoad {
    final NodeInfo node;
    final MachineLoad machine;

    /** Work besides tasks: one for storing shards, and one for leading. */
    final int dutyCount;

    final boolean isLastChoice;
    int taskCount;
    int chainTaskCount;

    /** The tasks of the group being placed. */
    int groupTaskCount;

    NodeLoad(NodeInfo node, MachineLoad machine, boolean isLeader, boolean isLastChoice) {
      this.isLastChoice = isLastChoice;
      this.node = node;
      this.machine = machine;
      dutyCount = (node.role() == NodeRole.SERVER ? 1 : 0) + (isLeader ? 1 : 0);
    }

    void addTasks(TaskGroup.Kind kind, int count) {
      taskCount += count;
      groupTaskCount += count;
      if (kind == TaskGroup.Kind.CHAIN) {
        chainTaskCount += count;
        machine.chainTaskCount += count;
      }
    }
  }

  /** The sets hold the nodes that ran this group, and any chain of its job, before this round. */
  private record Group(
      TaskGroup.Kind kind, List<TaskId> tasks, Set<NodeLoad> groupHosts, Set<NodeLoad> jobHosts) {}

  private final Map<String, NodeLoad> loads = new LinkedHashMap<>();
  private final List<Group> groups = new ArrayList<>();
  private final Map<TaskId, NodeLoad> owners = new HashMap<>();
  private final Map<TaskId, String> moves = new LinkedHashMap<>();

  private final Metadata metadata;
  private final int chainTaskCount;

  /**
   * Of equally loaded nodes, those whose identifier matches {@code isLastChoice} get tasks last.
   */
  Placement(Metadata metadata, Predicate<String> isLastChoice) {
    this.metadata = metadata;
    Map<String, MachineLoad> machines = new HashMap<>();
    for (NodeRecord record : metadata.getNodeTable().getRecords()) {
      NodeInfo node = record.info();
      if (node.isRunning()) {
        MachineLoad machine = machines.computeIfAbsent(node.machine(), key -> new MachineLoad());
        loads.put(
            node.id(),
            new NodeLoad(
                node,
                machine,
                node.id().equals(metadata.getLeaderId()),
                isLastChoice.test(node.id())));
      }
    }
    for (JobInfo job : metadata.getJobTable().getJobs()) {
      Set<NodeLoad> jobHosts = new HashSet<>();
      for (TaskGroup group : job.groups()) {
        groups.add(new Group(group.kind(), group.listTasks(job.id()), new HashSet<>(), jobHosts));
      }
    }
    groups.sort(Comparator.comparing(Group::kind));
    chainTaskCount =
        groups.stream()
            .filter(group -> group.kind() == TaskGroup.Kind.CHAIN)
            .mapToInt(group -> group.tasks().size())
            .sum();
    for (Group group : groups) {
      for (TaskId task : group.tasks()) {
        metadata
            .getJobTable()
            .findAssignment(task)
            .filter(owner -> metadata.getNodeTable().isRunning(owner.nodeId(), owner.startId()))
            .map(owner -> loads.get(owner.nodeId()))
            .ifPresent(load -> setOwner(group, task, load));
      }
      // An idle task proves nothing about its node's links.
      if (group.kind() == TaskGroup.Kind.CHAIN) {
        group.tasks().stream()
            .map(owners::get)
            .filter(Objects::nonNull)
            .forEach(group.groupHosts()::add);
        group.jobHosts().addAll(group.groupHosts());
      }
    }
  }

  /** Returns the new owner of each task that has moved. */
  Map<TaskId, String> getMoves() {
    return moves;
  }

  int countTasks(String nodeId) {
    NodeLoad load = loads.get(nodeId);
    return load == null ? 0 : load.taskCount;
  }

  /** Moves each task without a running owner to the lightest target, if there is one. */
  void assignOrphans(Predicate<NodeInfo> isTarget) {
    moveTasks(task -> !owners.containsKey(task), isTarget);
  }

  /** Moves each chain task without a running owner to its hot standby, if that is a target. */
  void assignOrphansToStandbys(Predicate<NodeInfo> isTarget) {
    List<NodeInfo> nodes = loads.values().stream().map(load -> load.node).toList();
    for (Group group : groups) {
      for (TaskId task : group.tasks()) {
        if (group.kind() == TaskGroup.Kind.CHAIN && !owners.containsKey(task)) {
          metadata
              .getJobTable()
              .findAssignment(task)
              .flatMap(owner -> metadata.getNodeTable().findNode(owner.nodeId()))
              .flatMap(owner -> StandbyPlacement.chooseNode(task, owner, nodes))
              .filter(isTarget)
              .ifPresent(node -> moveTask(group, task, requireNonNull(loads.get(node.id()))));
        }
      }
    }
  }

  /** Moves all tasks of the matching nodes to the lightest targets, if there are any. */
  void evacuateNodes(Predicate<NodeInfo> isSource, Predicate<NodeInfo> isTarget) {
    moveTasks(task -> owners.containsKey(task) && isSource.test(owners.get(task).node), isTarget);
  }

  /** Moves each matching task to the lightest target other than its owner, if there is one. */
  void moveTasks(Predicate<TaskId> mustMove, Predicate<NodeInfo> isTarget) {
    List<NodeLoad> targets = listLoads(isTarget);
    for (Group group : groups) {
      List<TaskId> tasks = group.tasks().stream().filter(mustMove).toList();
      if (!tasks.isEmpty()) {
        countGroupTasks(group);
      }
      for (TaskId task : tasks) {
        listCandidates(group, task, targets).stream()
            .min(group.kind() == TaskGroup.Kind.ARTIFACT ? SERVERS_FIRST : LIGHTEST_FIRST)
            .ifPresent(load -> moveTask(group, task, load));
      }
    }
  }

  /** Makes up to {@code maxMoveCount} moves to targets that are lighter by at least two tasks. */
  void rebalanceTasks(Predicate<NodeInfo> isTarget, int maxMoveCount) {
    List<NodeLoad> targets = listLoads(isTarget);
    int remainingCount = targets.isEmpty() ? 0 : maxMoveCount;
    // Idle and downstream groups first: they load classes on a cold node before a busy task needs
    // them.
    for (int index = groups.size() - 1; index >= 0; index--) {
      Group group = groups.get(index);
      countGroupTasks(group);
      while (remainingCount > 0 && rebalanceTask(group, Collections.min(targets, LIGHTEST_FIRST))) {
        remainingCount--;
      }
    }
  }

  private List<NodeLoad> listCandidates(Group group, TaskId task, List<NodeLoad> targets) {
    NodeLoad owner = owners.get(task);
    List<NodeLoad> others = targets.stream().filter(load -> load != owner).toList();
    // If the previous owner has restarted already, other owners may be restarting unnoticed.
    boolean isFailover =
        owner == null
            ? metadata
                .getJobTable()
                .findAssignment(task)
                .filter(previous -> !loads.containsKey(previous.nodeId()))
                .isPresent()
            : owner.node.state() != NodeState.DRAINING;
    if (!isFailover || others.isEmpty()) {
      return others;
    }
    int groupLimit = computeFailoverLimit(group.tasks().size(), others.size());
    int chainLimit = computeFailoverLimit(chainTaskCount, others.size());
    return Stream.of(group.groupHosts(), group.jobHosts())
        .map(
            hosts ->
                others.stream()
                    .filter(
                        load ->
                            hosts.contains(load)
                                && load.groupTaskCount < groupLimit
                                && load.chainTaskCount < chainLimit)
                    .toList())
        .filter(hosts -> !hosts.isEmpty())
        .findFirst()
        .orElse(others);
  }

  private static int computeFailoverLimit(int taskCount, int nodeCount) {
    return MAX_FAILOVER_SHARES * ((taskCount + nodeCount - 1) / nodeCount);
  }

  private boolean rebalanceTask(Group group, NodeLoad target) {
    Optional<TaskId> heaviest =
        group.tasks().stream()
            .filter(owners::containsKey)
            .max(Comparator.comparing(task -> requireNonNull(owners.get(task)), LIGHTEST_FIRST));
    if (heaviest.isEmpty()) {
      return false;
    }
    NodeLoad source = requireNonNull(owners.get(heaviest.get()));
    int groupExcess = source.groupTaskCount - target.groupTaskCount;
    int chainExcess =
        group.kind() == TaskGroup.Kind.CHAIN ? source.chainTaskCount - target.chainTaskCount : 0;
    boolean isImprovement = groupExcess >= 2 || (groupExcess == 1 && chainExcess >= 2);
    if (isImprovement) {
      moveTask(group, heaviest.get(), target);
    }
    return isImprovement;
  }

  private List<NodeLoad> listLoads(Predicate<NodeInfo> isIncluded) {
    return loads.values().stream().filter(load -> isIncluded.test(load.node)).toList();
  }

  private void countGroupTasks(Group group) {
    loads.values().forEach(load -> load.groupTaskCount = 0);
    for (TaskId task : group.tasks()) {
      NodeLoad owner = owners.get(task);
      if (owner != null) {
        owner.groupTaskCount++;
      }
    }
  }

  private void moveTask(Group group, TaskId task, NodeLoad target) {
    setOwner(group, task, target);
    moves.put(task, target.node.id());
  }

  private void setOwner(Group group, TaskId task, NodeLoad owner) {
    NodeLoad previous = owners.put(task, owner);
    if (previous != null) {
      previous.addTasks(group.kind(), -1);
    }
    owner.addTasks(group.kind(), 1);
  }
}
