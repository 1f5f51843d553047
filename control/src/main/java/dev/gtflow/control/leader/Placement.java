package dev.gtflow.control.leader;

import static java.util.Objects.requireNonNull;

import dev.gtflow.control.balance.LoadBalancer;
import dev.gtflow.control.balance.LoadedNode;
import dev.gtflow.control.balance.Surplus;
import dev.gtflow.control.metadata.Metadata;
import dev.gtflow.control.metadata.NodeRecord;
import dev.gtflow.control.metadata.Timeouts;
import dev.gtflow.protocol.cluster.JobInfo;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.TaskGroup;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.range.RangeChange;
import dev.gtflow.protocol.range.RangeLayout;
import dev.gtflow.protocol.range.RangeMap;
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
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * One round of choosing owners, as a function of the nodes' conditions and loads. A task with a
 * measurable load goes where it leaves the lowest utilization. For the others, each group is spread
 * in proportion to capacity, and then all chain tasks are, so that with as many nodes as chain
 * tasks each node runs one. Relay and artifact tasks are mostly idle, and only break ties.
 */
final class Placement {

  /** Why a node suits a task, best first. */
  private enum Affinity {
    /** It has the code compiled and the connections open, so broken ones are reported already. */
    SAME_GROUP,
    SAME_JOB,
    NONE
  }

  /** The sets hold the nodes that ran this group, and any chain of its job, before this round. */
  private record Group(
      long jobId,
      TaskGroup.Kind kind,
      List<TaskId> tasks,
      Set<NodeLoad> groupHosts,
      Set<NodeLoad> jobHosts) {}

  private final Metadata metadata;
  private final HealthMonitor health;
  private final Set<String> relayIds;
  private final boolean isSparse;
  private final Map<String, NodeLoad> loads = new LinkedHashMap<>();
  private final List<Group> groups = new ArrayList<>();
  private final Map<TaskId, NodeLoad> owners = new HashMap<>();
  private final Map<TaskId, NodeLoad.Weight> weights = new HashMap<>();

  /** The widest parent of each preparing split or merge, by its widest child. */
  private final Map<TaskId, TaskId> parentsByChild = new HashMap<>();

  private final Set<TaskId> replacedTasks = new HashSet<>();
  private final Map<TaskId, String> moves = new LinkedHashMap<>();
  private int chainTaskCount;
  private long totalBusyPermille;
  private long totalLoadPermille;

  /** The nodes that may keep tasks of the group being placed; at least 1. */
  private int fitNodeCount = 1;

  Placement(Metadata metadata, HealthMonitor health, Set<String> relayIds) {
    this.relayIds = relayIds;
    this.metadata = metadata;
    isSparse = metadata.getNodeTable().listServers().size() >= Timeouts.MIN_SPARSE_SERVER_COUNT;
    this.health = health;
    Map<String, NodeLoad.MachineLoad> machines = new HashMap<>();
    for (NodeRecord record : metadata.getNodeTable().getRecords()) {
      NodeInfo node = record.info();
      if (node.isRunning()) {
        loads.put(
            node.id(),
            new NodeLoad(
                node,
                health.getCondition(metadata, node),
                metadata.getHealthTable().getCapacity(node).computeEffectiveMillicores(),
                machines.computeIfAbsent(node.machine(), key -> new NodeLoad.MachineLoad()),
                node.id().equals(metadata.getLeaderId())));
      }
    }
    for (JobInfo job : metadata.getJobTable().getJobs()) {
      job.groups().forEach(group -> addRangeChanges(job.id(), group));
      Set<NodeLoad> jobHosts = new HashSet<>();
      job.groups()
          .forEach(
              group ->
                  addGroup(
                      new Group(
                          job.id(),
                          group.kind(),
                          group.listTasks(job.id()),
                          new HashSet<>(),
                          jobHosts)));
    }
    groups.sort(Comparator.comparing(Group::kind));
  }

  /** Returns the new owner of each task that has moved. */
  Map<TaskId, String> getMoves() {
    return moves;
  }

  /** Moves the tasks that have failed, or whose owner is down, unfit or draining. */
  void moveDisplacedTasks() {
    for (Group group : groups) {
      updateConditions(group);
      List<TaskId> tasks =
          group.tasks().stream()
              .filter(task -> getOwnerRank(task) >= Condition.UNFIT.rank)
              .sorted(
                  Comparator.comparingLong(this::getStateBytes)
                      .thenComparingInt(this::getPlacedPermille)
                      .reversed())
              .toList();
      if (!tasks.isEmpty()) {
        countGroupTasks(group);
      }
      for (TaskId task : tasks) {
        int ownerRank = getOwnerRank(task);
        loads.values().stream()
            .filter(
                load ->
                    load.condition.rank < ownerRank
                        && (canHoldState(load, task) || mayExceedStateLimit(task)))
            .min(
                Comparator.comparing((NodeLoad load) -> !canHoldState(load, task))
                    .thenComparing(createTargetOrder(group, task)))
            .ifPresent(load -> moveTask(group, task, load));
      }
    }
  }

  /** Makes up to {@code maxMoveCount} moves to healthy nodes, each of which evens the counts. */
  void rebalanceTasks(int maxMoveCount, Predicate<TaskId> isPinned) {
    int remainingCount = maxMoveCount;
    // Idle and downstream groups first: they load classes before a busy task needs them.
    for (int index = groups.size() - 1; index >= 0; index--) {
      Group group = groups.get(index);
      updateConditions(group);
      countGroupTasks(group);
      for (boolean usesAvoidedNodes : List.of(false, true)) {
        List<NodeLoad> targets =
            loads.values().stream()
                .filter(
                    load ->
                        load.condition == Condition.HEALTHY && isAvoided(load) == usesAvoidedNodes)
                .toList();
        while (remainingCount > 0
            && !targets.isEmpty()
            && rebalanceTask(
                group, Collections.min(targets, NodeLoad.BEST_TARGET_FIRST), isPinned)) {
          remainingCount--;
        }
      }
    }
  }

  /**
   * Makes the moves with which {@code balancer} evens the loads, and returns what needs a split.
   */
  Map<TaskId, Surplus> balanceLoads(
      LoadBalancer balancer, int maxMoveCount, Predicate<TaskId> isPinned, long nowNanos) {
    Map<NodeLoad, LoadedNode> nodes = new LinkedHashMap<>();
    for (NodeLoad load : loads.values()) {
      if (load.nodeCondition.rank < Condition.UNFIT.rank) {
        String nodeId = load.node.id();
        boolean isTarget = load.nodeCondition == Condition.HEALTHY && !isAvoided(load);
        nodes.put(
            load,
            new LoadedNode(nodeId, (int) load.capacity, health.getCpuPercent(nodeId), isTarget));
      }
    }
    Map<TaskId, Group> groupsByTask = new HashMap<>();
    for (Group group : groups) {
      for (TaskId task : group.tasks()) {
        LoadedNode node = nodes.get(owners.get(task));
        if (node != null && group.kind() == TaskGroup.Kind.CHAIN && !replacedTasks.contains(task)) {

          node.addTask(task, getWeight(task).loadPermille(), getWeight(task).isWarmingUp());
          health.findLoad(task).ifPresent(load -> node.setStoredBytes(task, load.storedBytes()));
          groupsByTask.put(task, group);
        }
      }
    }
    LoadBalancer.Plan plan =
        balancer.planStep(
            List.copyOf(nodes.values()),
            (task, nodeId) -> {
              NodeLoad target = requireNonNull(loads.get(nodeId));
              return !isPinned.test(task)
                  && target.hasRoomFor(getStateBytes(task))
                  && health.getClientCondition(target.node, task.jobId()) == Condition.HEALTHY;
            },
            maxMoveCount,
            isSparse,
            nowNanos);
    plan.moves()
        .forEach(
            (task, nodeId) ->
                moveTask(
                    requireNonNull(groupsByTask.get(task)),
                    task,
                    requireNonNull(loads.get(nodeId))));
    return plan.surpluses();
  }

  private void addRangeChanges(long jobId, TaskGroup group) {
    for (RangeChange change : group.changedLayout().map(RangeLayout::changes).orElse(List.of())) {
      change
          .parents()
          .forEach(parent -> replacedTasks.add(new TaskId(jobId, group.id(), parent.partition())));
      if (change.phase() == RangeChange.Phase.PREPARING) {
        parentsByChild.put(
            findWidestTask(jobId, group, change.children()),
            findWidestTask(jobId, group, change.parents()));
      }
    }
  }

  private static TaskId findWidestTask(long jobId, TaskGroup group, List<RangeMap.Entry> entries) {
    RangeMap.Entry widest =
        Collections.max(
            entries,
            Comparator.comparingLong(entry -> entry.range().end() - entry.range().start()));
    return new TaskId(jobId, group.id(), widest.partition());
  }

  private void addGroup(Group group) {
    groups.add(group);
    for (TaskId task : group.tasks()) {
      Optional<NodeLoad> owner =
          metadata
              .getJobTable()
              .findAssignment(task)
              .filter(each -> metadata.getNodeTable().isRunning(each.nodeId(), each.startId()))
              .map(each -> loads.get(each.nodeId()));
      owner.ifPresent(load -> setOwner(group, task, load));
      // An idle task proves nothing about its node's links.
      if (group.kind() == TaskGroup.Kind.CHAIN) {
        chainTaskCount += getWeight(task).count();
        totalBusyPermille += getWeight(task).busyPermille();
        totalLoadPermille += getWeight(task).loadPermille();
        owner.ifPresent(group.groupHosts()::add);
        owner.ifPresent(group.jobHosts()::add);
      }
    }
  }

  /** Any node is better than none, and a task that has failed must restart somewhere. */
  private int getOwnerRank(TaskId task) {
    NodeLoad owner = owners.get(task);
    return owner == null
            || metadata
                .getJobTable()
                .findAssignment(task)
                .flatMap(metadata.getHealthTable()::findFailure)
                .isPresent()
        ? Integer.MAX_VALUE
        : owner.condition.rank;
  }

  private Comparator<NodeLoad> createTargetOrder(Group group, TaskId task) {
    NodeLoad owner = owners.get(task);
    Optional<NodeInfo> previous =
        metadata
            .getJobTable()
            .findAssignment(task)
            .flatMap(assignment -> metadata.getNodeTable().findNode(assignment.nodeId()));
    // If the previous owner has restarted already, other owners may be restarting unnoticed.
    boolean isFailover =
        owner == null
            ? previous.filter(node -> !node.isRunning()).isPresent()
            : owner.condition != Condition.DRAINING;

    boolean prefersHosts = isFailover && !isHeavy(task);
    boolean isLight = 2 * getWeight(task).busyPermille() < Tuning.BUSY_STEP_PERMILLE;
    // Unmeasured tasks may prove heavy, and two of those would share a node's cores and cache.
    boolean usesAllNodes =
        !isFailover && health.findLoad(task).isEmpty() && group.tasks().size() >= fitNodeCount;
    long taskStateBytes = getStateBytes(task);
    int placedPermille = getPlacedPermille(task);
    Optional<NodeLoad> parentOwner = findParentOwner(task);
    Function<NodeLoad, Affinity> hostAffinity =
        load -> prefersHosts ? findHostAffinity(group, load) : Affinity.NONE;
    return Comparator.<NodeLoad, Boolean>comparing(load -> load == owner)
        .thenComparingInt(load -> getTargetRank(group, task, load))
        .thenComparingLong(load -> health.getFailureNanos(task, load.node.id()))
        .thenComparing(load -> !load.hasRoomFor(taskStateBytes))
        .thenComparing(hostAffinity)
        // Every node fetches the jar at once, and a server already has more connections.
        .thenComparing(
            load -> group.kind() == TaskGroup.Kind.ARTIFACT && load.node.role() != NodeRole.SERVER)
        .thenComparing(load -> isLight && !usesAllNodes && isAvoided(load))
        .thenComparing(load -> !parentOwner.equals(Optional.of(load)))
        .thenComparingLong(
            load ->
                placedPermille == 0 ? 0 : roundUtilization(load.computeUtilization(placedPermille)))
        .thenComparing(NodeLoad.BEST_TARGET_FIRST);
  }

  /** Returns the node that has a child's code compiled and its state cached, if the child fits. */
  private Optional<NodeLoad> findParentOwner(TaskId task) {
    int permille = getPlacedPermille(task);
    return Optional.ofNullable(parentsByChild.get(task))
        .map(owners::get)
        .filter(
            load ->
                permille > 0
                    && LoadBalancer.isWithinShare(
                        load.computeUtilization(permille), computeMeanUtilization()));
  }

  private double computeMeanUtilization() {
    return (double) totalLoadPermille
        / Math.max(
            1,
            loads.values().stream()
                .filter(load -> load.condition.rank < Condition.UNFIT.rank)
                .mapToDouble(load -> load.capacity)
                .sum());
  }

  /** Utilizations within about 5% of one another are equal, so that the counts decide. */
  private static long roundUtilization(double utilization) {
    return Math.round(20 * Math.log(utilization));
  }

  /** Returns the task's load, or 0 if it is so light that only the counts place it. */
  private int getPlacedPermille(TaskId task) {
    int permille = getWeight(task).loadPermille();
    return permille < LoadBalancer.getMinTaskPermille(isSparse) ? 0 : permille;
  }

  /** Evening the counts must not undo a move or split that has evened the loads. */
  private boolean keepsLoadsEven(TaskId task, NodeLoad source, NodeLoad target) {
    int permille = getPlacedPermille(task);
    return permille == 0 || target.computeUtilization(permille) <= source.computeUtilization(0);
  }

  /** A relay has no task, but is busier than most nodes, so it relieves only such a one. */
  private boolean isSaturatedByTasks(NodeLoad source) {
    return source.isLoaded()
        && health.getCpuPercent(source.node.id()) >= Tuning.SATURATED_CPU_PERCENT;
  }

  private boolean isWarmingUp(TaskId task) {
    return metadata
        .getJobTable()
        .findAssignment(task)
        .filter(owner -> health.getEstimates().isWarmingUp(task, owner.epoch()))
        .isPresent();
  }

  /** A light task is delayed less by a second one than by a relay's work or by a hypervisor. */
  private boolean isAvoided(NodeLoad load) {
    return relayIds.contains(load.node.id())
        || (isSparse && metadata.getHealthTable().getContendedNodeIds().contains(load.node.id()));
  }

  private boolean isHeavy(TaskId task) {
    return (long) getWeight(task).busyPermille() * chainTaskCount
        > Tuning.HEAVY_LOAD_FACTOR * (totalBusyPermille + chainTaskCount);
  }

  private Affinity findHostAffinity(Group group, NodeLoad load) {
    if (hasMaxShare(group, load) || !group.jobHosts().contains(load)) {
      return Affinity.NONE;
    }
    return group.groupHosts().contains(load) ? Affinity.SAME_GROUP : Affinity.SAME_JOB;
  }

  /**
   * Beyond its share, a healthy node competes with the suspected ones by load alone. So does one on
   * which the task has just failed, or two such nodes would pass it back and forth.
   */
  private int getTargetRank(Group group, TaskId task, NodeLoad load) {
    return hasMaxShare(group, load) || health.getFailureNanos(task, load.node.id()) != Network.NEVER
        ? Math.max(Condition.SUSPECTED.rank, load.condition.rank)
        : load.condition.rank;
  }

  private boolean hasMaxShare(Group group, NodeLoad load) {
    return load.groupTaskCount >= computeMaxShare(group.tasks().size())
        || (group.kind() == TaskGroup.Kind.CHAIN
            && load.chainTaskCount >= computeMaxShare(chainTaskCount));
  }

  private int computeMaxShare(int taskCount) {
    return Tuning.MAX_PREFERRED_SHARES * ((taskCount + fitNodeCount - 1) / fitNodeCount);
  }

  private boolean rebalanceTask(Group group, NodeLoad target, Predicate<TaskId> isPinned) {
    // Among many servers a move stalls its keys for seconds, and gains light tasks nothing.
    boolean keepsLightTasks = isSparse && group.kind() == TaskGroup.Kind.CHAIN;
    Optional<TaskId> heaviest =
        group.tasks().stream()
            .filter(
                task ->
                    owners.containsKey(task)
                        && !replacedTasks.contains(task)
                        && keepsLoadsEven(task, owners.get(task), target)
                        && target.staysLighterThan(owners.get(task), group.kind())
                        && !(keepsLightTasks && owners.get(task).hasFewLightTasks())
                        && (!isAvoided(target) || isSaturatedByTasks(owners.get(task)))
                        && target.hasRoomFor(getStateBytes(task))
                        && !isPinned.test(task))
            .max(
                Comparator.comparing(
                        (TaskId task) -> requireNonNull(owners.get(task)), NodeLoad.LIGHTEST_FIRST)
                    .thenComparing(task -> !isHeavy(task)));
    heaviest.ifPresent(task -> moveTask(group, task, target));
    return heaviest.isPresent();
  }

  private boolean canHoldState(NodeLoad load, TaskId task) {
    return load == owners.get(task) || load.canHold(getStateBytes(task));
  }

  /** An overfull node evicts keys, which is slow, so only a task that cannot stay moves to one. */
  private boolean mayExceedStateLimit(TaskId task) {
    NodeLoad owner = owners.get(task);
    return owner == null
        || owner.condition == Condition.DRAINING
        || (owner.condition == Condition.UNFIT
            && (owner.node.hasFault()
                || !metadata.getHealthTable().getSlowNodes().containsKey(owner.node.id())));
  }

  private long getStateBytes(TaskId task) {
    return getWeight(task).stateBytes();
  }

  private NodeLoad.Weight getWeight(TaskId task) {
    return weights.computeIfAbsent(
        task,
        key ->
            replacedTasks.contains(task)
                ? new NodeLoad.Weight(0, 0, 0, false, metadata.getResidentStateBytes(task))
                : new NodeLoad.Weight(
                    1,
                    health.getBusyPermille(task),
                    health.getEstimates().getPermille(task),
                    isWarmingUp(task),
                    metadata.getResidentStateBytes(task)));
  }

  private void updateConditions(Group group) {
    for (NodeLoad load : loads.values()) {
      load.condition =
          load.nodeCondition.selectWorse(health.getClientCondition(load.node, group.jobId()));
    }
    fitNodeCount =
        (int)
            Math.max(
                1,
                loads.values().stream()
                    .filter(load -> load.condition.rank < Condition.UNFIT.rank)
                    .count());
  }

  private void countGroupTasks(Group group) {
    loads.values().forEach(load -> load.groupTaskCount = 0);
    group.tasks().stream()
        .filter(task -> !replacedTasks.contains(task))
        .map(owners::get)
        .filter(Objects::nonNull)
        .forEach(owner -> owner.groupTaskCount++);
  }

  private void moveTask(Group group, TaskId task, NodeLoad target) {
    setOwner(group, task, target);
    moves.put(task, target.node.id());
  }

  private void setOwner(Group group, TaskId task, NodeLoad owner) {
    NodeLoad previous = owners.put(task, owner);
    if (previous != null) {
      previous.addTask(-1, group.kind(), getWeight(task));
    }
    owner.addTask(1, group.kind(), getWeight(task));
  }
}
