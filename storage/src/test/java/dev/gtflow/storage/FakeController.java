package dev.gtflow.storage;

import dev.gtflow.protocol.cluster.LogId;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.cluster.Segment;
import dev.gtflow.protocol.cluster.SegmentList;
import dev.gtflow.protocol.cluster.StripeGroups;
import dev.gtflow.protocol.cluster.TaskAssignment;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongSupplier;

/** The committed metadata of a test cluster, without consensus. Replicas follow it with a delay. */
final class FakeController {
  /** The metadata as of one commit. */
  record Snapshot(
      long version,
      Map<String, NodeInfo> nodes,
      Map<TaskId, TaskAssignment> assignments,
      Map<LogId, SegmentList> segmentLists,
      Set<TaskId> deletedTasks) {}

  private final Map<String, NodeInfo> nodes = new TreeMap<>();
  private final Map<TaskId, TaskAssignment> assignments = new TreeMap<>();
  private final Map<LogId, SegmentList> segmentLists = new TreeMap<>();
  private final Set<TaskId> deletedTasks = new TreeSet<>();
  private final Map<String, FakeReplica> replicas = new TreeMap<>();
  private Snapshot snapshot = new Snapshot(0, nodes, assignments, segmentLists, deletedTasks);
  private StripeGroups stripeGroups = new StripeGroups(StripeGroups.BASE_MAX_TOLERANCE, List.of());
  private LongSupplier delayNanos = () -> 1_000_000;

  StripeGroups getStripeGroups() {
    return stripeGroups;
  }

  /** Replicas see the groups without a delay. */
  void setStripeGroups(StripeGroups groups) {
    stripeGroups = groups;
    commitChanges();
  }

  void removeServer(String nodeId) {
    nodes.remove(nodeId);
    commitChanges();
  }

  Snapshot getSnapshot() {
    return snapshot;
  }

  void setDelay(LongSupplier nanos) {
    delayNanos = nanos;
  }

  long drawDelayNanos() {
    return delayNanos.getAsLong();
  }

  void addReplica(FakeReplica replica) {
    replicas.put(replica.getLocalNodeId(), replica);
  }

  void removeReplica(String nodeId) {
    replicas.remove(nodeId);
  }

  NodeInfo getNode(String nodeId) {
    return Objects.requireNonNull(nodes.get(nodeId));
  }

  void putServer(ServerAddress server, long incarnation, NodeState state) {
    String id = server.nodeId();
    nodes.put(
        id,
        new NodeInfo(
            id,
            id,
            NodeRole.SERVER,
            server.address(),
            incarnation,
            snapshot.version(),
            state,
            0,
            "",
            ""));
    commitChanges();
  }

  void setState(String nodeId, NodeState state) {
    nodes.put(nodeId, getNode(nodeId).withState(state));
    commitChanges();
  }

  /** Returns the task's new epoch. */
  long assignTask(TaskId task, String nodeId) {
    TaskAssignment previous = assignments.get(task);
    long epoch = previous == null ? 1 : previous.epoch() + 1;
    assignments.put(task, new TaskAssignment(task, nodeId, 1, epoch));
    commitChanges();
    return epoch;
  }

  void deleteTask(TaskId task) {
    assignments.remove(task);
    segmentLists.keySet().removeIf(log -> log.task().equals(task));
    deletedTasks.add(task);
    commitChanges();
  }

  SegmentList getSegmentList(LogId log) {
    return segmentLists.getOrDefault(log, SegmentList.EMPTY);
  }

  /** Returns the new segment list, or empty if the epoch or the version does not match. */
  Optional<SegmentList> publishSegments(
      LogId log, long epoch, long expectedVersion, List<Segment> segments) {
    TaskAssignment owner = assignments.get(log.task());
    if (owner == null
        || owner.epoch() != epoch
        || getSegmentList(log).version() != expectedVersion) {
      return Optional.empty();
    }
    segmentLists.put(log, new SegmentList(expectedVersion + 1, segments));
    commitChanges();
    return Optional.of(getSegmentList(log));
  }

  private void commitChanges() {
    snapshot =
        new Snapshot(
            snapshot.version() + 1,
            new TreeMap<>(nodes),
            new TreeMap<>(assignments),
            new TreeMap<>(segmentLists),
            Set.copyOf(deletedTasks));
    replicas.values().forEach(replica -> replica.deliverSnapshot(() -> {}));
  }
}
