package dev.gtflow.control.metadata;

import static java.util.concurrent.TimeUnit.MINUTES;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.wire.FormatLevel;
import dev.gtflow.protocol.wire.Since;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** What the leader has learned about nodes and tasks that its successor could not learn again. */
public final class HealthTable {
  /** Error code of a {@link Change.FailTask} whose cause must be the job. */
  private static final String RECURRING_FAILURE = "recurring_failure";

  private static final long RECURRENCE_MILLIS = MINUTES.toMillis(10);

  /** Further causes are shortened, so that a snapshot fits in one frame. */
  private static final int MAX_FULL_CAUSE_COUNT = 256;

  private static final int SHORT_CAUSE_LENGTH = 80;

  record Snapshot(
      Map<String, String> slowNodes,
      Map<TaskId, Long> stateBytes,
      List<Change.FailTask> failures,
      @Since(FormatLevel.V3) Map<TaskId, String> suspensionCauses,
      @Since(FormatLevel.V4) List<String> contendedNodeIds,
      @Since(FormatLevel.V4) Map<String, Capacity> capacities) {
    static final Snapshot EMPTY =
        new Snapshot(Map.of(), Map.of(), List.of(), Map.of(), List.of(), Map.of());
  }

  private final Map<String, String> slowNodes;
  private final Map<TaskId, Long> stateBytes;
  private final Map<TaskId, String> suspensionCauses;
  private final Map<TaskId, Change.FailTask> failures = new LinkedHashMap<>();
  private final Map<String, Capacity> capacities;
  private Set<String> contendedNodeIds;

  HealthTable(Snapshot snapshot) {
    slowNodes = new LinkedHashMap<>(snapshot.slowNodes());
    stateBytes = new LinkedHashMap<>(snapshot.stateBytes());
    suspensionCauses = new LinkedHashMap<>(snapshot.suspensionCauses());
    contendedNodeIds = new LinkedHashSet<>(snapshot.contendedNodeIds());
    capacities = new LinkedHashMap<>(snapshot.capacities());
    snapshot.failures().forEach(failure -> failures.put(failure.task(), failure));
  }

  Snapshot toSnapshot() {
    return new Snapshot(
        slowNodes,
        stateBytes,
        List.copyOf(failures.values()),
        suspensionCauses,
        List.copyOf(contendedNodeIds),
        capacities);
  }

  /** Returns the cause for each node that was slow, and has not passed a test since. */
  public Map<String, String> getSlowNodes() {
    return Collections.unmodifiableMap(slowNodes);
  }

  /** Returns the nodes that their hypervisor delays most. */
  public Set<String> getContendedNodeIds() {
    return Collections.unmodifiableSet(contendedNodeIds);
  }

  void setContendedNodeIds(List<String> nodeIds) {
    contendedNodeIds = new LinkedHashSet<>(nodeIds);
  }

  /** Returns the capacity of this run of the node. Without a known CPU limit, it is one core. */
  public Capacity getCapacity(NodeInfo node) {
    Capacity recorded = capacities.get(node.id());
    int millicores = node.profile().millicores();
    return recorded != null && recorded.startId() == node.startId()
        ? recorded
        : new Capacity(node.startId(), millicores > 0 ? millicores : 1000, Capacity.FULL_SPEED);
  }

  void setCapacity(Command.SetCapacity command) {
    capacities.put(command.nodeId(), command.capacity());
  }

  /** Returns about how much memory the task's state needs, or 0 if that is negligible. */
  public long getStateBytes(TaskId task) {
    return stateBytes.getOrDefault(task, 0L);
  }

  /** Returns the failure of this epoch, after which the task must run on another node. */
  public Optional<Change.FailTask> findFailure(TaskAssignment owner) {
    return Optional.ofNullable(failures.get(owner.task()))
        .filter(failure -> failure.epoch() == owner.epoch());
  }

  /** Returns whether the task has failed on a healthy node shortly before {@code timeMillis}. */
  public boolean hasRecentFailure(TaskId task, long timeMillis) {
    Change.FailTask failure = failures.get(task);
    return failure != null
        && !failure.isNodeFault()
        && timeMillis - failure.timeMillis() <= RECURRENCE_MILLIS;
  }

  public Optional<String> findSuspensionCause(TaskId task) {
    return Optional.ofNullable(suspensionCauses.get(task));
  }

  Outcome suspendTask(Change.SuspendTask suspension) {
    String cause = suspension.cause();
    boolean isShortened =
        suspensionCauses.size() >= MAX_FULL_CAUSE_COUNT && cause.length() > SHORT_CAUSE_LENGTH;
    suspensionCauses.putIfAbsent(
        suspension.task(), isShortened ? cause.substring(0, SHORT_CAUSE_LENGTH) + "..." : cause);
    return Outcome.SUCCESS;
  }

  void resumeTask(TaskId task) {
    suspensionCauses.remove(task);
  }

  void setSlowness(Command.SetSlowness command) {
    if (command.cause().isEmpty()) {
      slowNodes.remove(command.nodeId());
    } else {
      slowNodes.put(command.nodeId(), command.cause());
    }
  }

  void setStateBytes(Map<TaskId, Long> changedBytes) {
    stateBytes.putAll(changedBytes);
  }

  /** Refuses a failure that has recurred on a second healthy node, or on the only one. */
  Outcome failTask(Change.FailTask failure) {
    boolean isRecent = hasRecentFailure(failure.task(), failure.timeMillis());
    Change.FailTask previous = failures.put(failure.task(), failure);
    // The next epoch runs on the same node only if no other can take it.
    if (previous == null
        || !isRecent
        || failure.isNodeFault()
        || (previous.nodeId().equals(failure.nodeId()) && previous.epoch() + 1 < failure.epoch())) {
      return Outcome.SUCCESS;
    }
    // No epoch is 0, so the task stays. If rebalancing moves it, its next failure recurs too.
    failures.put(
        failure.task(),
        new Change.FailTask(failure.task(), 0, "", /* isNodeFault= */ false, failure.timeMillis()));
    return Outcome.createFailure(RECURRING_FAILURE, "the task has failed on another node too");
  }

  void removeObsoleteEntries(NodeTable nodes, JobTable jobs) {
    slowNodes.keySet().removeIf(nodeId -> nodes.findNode(nodeId).isEmpty());
    capacities.keySet().removeIf(nodeId -> nodes.findNode(nodeId).isEmpty());
    stateBytes.keySet().removeIf(jobs::hasEnded);
    failures.keySet().removeIf(jobs::hasEnded);
    suspensionCauses.keySet().removeIf(jobs::hasEnded);
  }
}
