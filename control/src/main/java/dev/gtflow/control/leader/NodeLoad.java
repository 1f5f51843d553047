package dev.gtflow.control.leader;

import dev.gtflow.control.balance.LoadBalancer;
import dev.gtflow.control.metadata.StateLimits;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.TaskGroup;
import java.util.Comparator;

/** A running node with the tasks that one round of {@link Placement} has given it so far. */
final class NodeLoad {

  /** Orders nodes by their load after one more task of the group being placed. */
  static final Comparator<NodeLoad> BEST_TARGET_FIRST = createOrder(1);

  static final Comparator<NodeLoad> LIGHTEST_FIRST = createOrder(0);

  /** The tasks of all nodes on one machine. */
  static final class MachineLoad {
    int chainTaskCount;
  }

  /**
   * What one task adds to its node.
   *
   * @param count 0 for a task that its children replace, and otherwise 1
   */
  record Weight(
      int count, int busyPermille, int loadPermille, boolean isWarmingUp, long stateBytes) {}

  final NodeInfo node;
  final Condition nodeCondition;

  /** In millicores. */
  final double capacity;

  private final MachineLoad machine;

  /** Work besides tasks: one for storing shards, and one for leading. */
  private final int dutyCount;

  private int taskCount;
  private int busyPermille;
  private int loadPermille;
  private int measuredPermille;
  private long stateBytes;
  int chainTaskCount;

  /** The tasks of the group being placed. */
  int groupTaskCount;

  /** For the job of the group being placed. */
  Condition condition;

  NodeLoad(
      NodeInfo node, Condition condition, double capacity, MachineLoad machine, boolean isLeader) {
    this.node = node;
    this.condition = condition;
    nodeCondition = condition;
    this.capacity = capacity;
    this.machine = machine;
    dutyCount = (node.role() == NodeRole.SERVER ? 1 : 0) + (isLeader ? 1 : 0);
  }

  /** Adds a task, or removes it if {@code sign} is -1. */
  void addTask(int sign, TaskGroup.Kind kind, Weight weight) {
    int count = sign * weight.count();
    taskCount += count;
    groupTaskCount += count;
    busyPermille += sign * weight.busyPermille();
    loadPermille += sign * weight.loadPermille();
    measuredPermille += weight.isWarmingUp() ? 0 : sign * weight.loadPermille();
    stateBytes += sign * weight.stateBytes();
    if (kind == TaskGroup.Kind.CHAIN) {
      chainTaskCount += count;
      machine.chainTaskCount += count;
    }
  }

  /** Returns the share of its capacity that its tasks would use with {@code addedPermille}. */
  double computeUtilization(int addedPermille) {
    return (loadPermille + addedPermille) / capacity;
  }

  boolean canHold(long taskStateBytes) {
    return StateLimits.canHold(node, stateBytes, taskStateBytes);
  }

  /** Returns whether the node would stay below its state limit, so that no input pauses. */
  boolean hasRoomFor(long taskStateBytes) {
    return stateBytes + taskStateBytes < node.profile().stateLimitBytes();
  }

  /** Returns whether this node, with one more task, would still be lighter than {@code source}. */
  boolean staysLighterThan(NodeLoad source, TaskGroup.Kind kind) {
    // A last task that saturates its node would saturate the next one too.
    if (kind == TaskGroup.Kind.CHAIN && source.chainTaskCount == 1) {
      return false;
    }
    int groupOrder =
        Double.compare((groupTaskCount + 1) / capacity, source.groupTaskCount / source.capacity);
    if (kind != TaskGroup.Kind.CHAIN) {
      return groupOrder < 0;
    }
    boolean evensTaskCounts =
        (chainTaskCount + 1) / capacity < source.chainTaskCount / source.capacity;
    // A failover leaves such pairs of one group, and separating them would only stall their keys.
    return evensTaskCounts ? groupOrder <= 0 : groupOrder < 0 && !source.hasLightPair();
  }

  /** Counts only the tasks that have warmed up, since cold code only seems to load a node. */
  boolean isLoaded() {
    return LoadBalancer.isLoaded(measuredPermille / capacity);
  }

  boolean hasFewLightTasks() {
    return chainTaskCount <= Tuning.MAX_KEPT_LIGHT_TASK_COUNT && !isLoaded();
  }

  private boolean isBusy() {
    return busyPermille >= Tuning.BUSY_STEP_PERMILLE;
  }

  private boolean hasLightPair() {
    return chainTaskCount == 2 && busyPermille > 0 && !isBusy();
  }

  private static Comparator<NodeLoad> createOrder(int addedCount) {
    return Comparator.<NodeLoad>comparingDouble(
            load -> (load.groupTaskCount + addedCount) / load.capacity)
        .thenComparingDouble(load -> (load.chainTaskCount + addedCount) / load.capacity)
        .thenComparingInt(load -> load.groupTaskCount)
        .thenComparingInt(load -> load.busyPermille / Tuning.BUSY_STEP_PERMILLE)
        .thenComparingInt(load -> load.dutyCount)
        .thenComparingInt(load -> load.machine.chainTaskCount)
        .thenComparingInt(load -> load.taskCount);
  }
}
