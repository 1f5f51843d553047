package dev.gtflow.control.metadata;

import static java.util.Objects.requireNonNull;

import dev.gtflow.protocol.cluster.MachineQuota;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.cluster.NodeCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.cluster.NodeState;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The nodes of the cluster and the rules for their life cycle. */
public final class NodeTable {
  /** Further nodes are not registered until others are removed. */
  public static final int MAX_NODE_COUNT = 8192;

  /** The serialized form; {@code removed} maps identifiers to {@link #getRemovalToken}. */
  record Snapshot(List<NodeRecord> nodes, Map<String, Long> removed) {}

  private final NavigableMap<String, NodeRecord> nodes = new TreeMap<>();

  /** The same records. Storage looks up each member of each segment, which a tree makes slow. */
  private final Map<String, NodeRecord> recordsById = new HashMap<>();

  private final Map<String, Long> removed;
  private final Function<List<NodeInfo>, MachineQuota> quotaFunction;
  private @Nullable List<NodeInfo> cachedNodes;
  private @Nullable List<NodeInfo> cachedServers;

  NodeTable(Snapshot snapshot, Function<List<NodeInfo>, MachineQuota> quotaFunction) {
    this.quotaFunction = quotaFunction;
    snapshot.nodes().forEach(this::putRecord);
    removed = new LinkedHashMap<>(snapshot.removed());
  }

  Snapshot toSnapshot() {
    return new Snapshot(List.copyOf(nodes.values()), removed);
  }

  /** Returns all nodes, ordered by identifier. */
  public Collection<NodeRecord> getRecords() {
    return Collections.unmodifiableCollection(nodes.values());
  }

  /** Returns all nodes, ordered by identifier; the same list until one changes. */
  public List<NodeInfo> getNodes() {
    if (cachedNodes == null) {
      cachedNodes = nodes.values().stream().map(NodeRecord::info).toList();
    }
    return cachedNodes;
  }

  /** Returns the servers that are not being removed, like {@link #getNodes}. */
  public List<NodeInfo> listServers() {
    if (cachedServers == null) {
      cachedServers = listServersOf(nodes.values());
    }
    return cachedServers;
  }

  private static List<NodeInfo> listServersOf(Collection<NodeRecord> records) {
    return records.stream()
        .filter(node -> node.info().role() == NodeRole.SERVER && !node.isLeaving())
        .map(NodeRecord::info)
        .toList();
  }

  public Optional<NodeRecord> findRecord(String nodeId) {
    return Optional.ofNullable(recordsById.get(nodeId));
  }

  public Optional<NodeInfo> findNode(String nodeId) {
    return findRecord(nodeId).map(NodeRecord::info);
  }

  /** Returns the node if {@code startId} is its latest run, whether that is up or down. */
  public Optional<NodeInfo> findRun(String nodeId, long startId) {
    return findNode(nodeId).filter(node -> node.startId() == startId);
  }

  public boolean isRunning(String nodeId, long startId) {
    return findRun(nodeId, startId).filter(NodeInfo::isRunning).isPresent();
  }

  /** Returns whether an operator removed this server's disk, or this run of a worker. */
  public boolean isRemoved(NodeInfo node) {
    return Objects.equals(removed.get(node.id()), getRemovalToken(node));
  }

  /** Returns whether {@code command} would change anything. */
  public boolean canRegister(Command.Register command) {
    NodeInfo node = command.node();
    NodeRecord existing = nodes.get(node.id());
    if (existing == null) {
      return nodes.size() < MAX_NODE_COUNT && !isRemoved(node);
    }
    NodeInfo previous = existing.info();
    if (command.observedIndex() < existing.changedIndex()) {
      return false;
    }
    if (previous.role() == NodeRole.WORKER && isRemoved(node)) {
      return false;
    }
    if (previous.role() == NodeRole.SERVER && node.role() == NodeRole.WORKER) {
      // A server that restarts as a worker is removed first, or it would remain a silent voter.
      return previous.address().equals(node.address())
          && !existing.isLeaving()
          && hasRunningMajority(listOtherRecords(existing));
    }
    if (previous.role() == NodeRole.SERVER && !previous.address().equals(node.address())) {
      return false;
    }
    // Two live processes with one identifier must not displace each other in turn.
    return !previous.isRunning()
        || (previous.startId() != node.startId() && previous.address().equals(node.address()));
  }

  void addBootstrapVoter(ServerAddress bootstrapVoter) {
    String id = bootstrapVoter.nodeId();
    NodeInfo node =
        new NodeInfo(
            id,
            id,
            NodeRole.SERVER,
            bootstrapVoter.address(),
            Member.FIRST_INCARNATION,
            0,
            NodeState.DOWN,
            0,
            "",
            "");
    putRecord(new NodeRecord(node, 0, false, false));
  }

  void registerNode(Command.Register command, long index) {
    if (!canRegister(command)) {
      return;
    }
    NodeInfo node = command.node();
    NodeRecord existing = nodes.get(node.id());
    if (existing != null
        && existing.info().role() == NodeRole.SERVER
        && node.role() == NodeRole.WORKER) {
      putRecord(
          new NodeRecord(
              existing.info().withState(NodeState.DOWN),
              index,
              /* isDraining= */ true,
              /* isLeaving= */ true));
      return;
    }
    boolean isLeaving = existing != null && existing.isLeaving();
    boolean isDraining =
        isLeaving
            || (existing != null
                && existing.isDraining()
                && existing.info().startId() == node.startId());
    NodeState state = isDraining ? NodeState.DRAINING : NodeState.UP;
    putRecord(new NodeRecord(node.withState(state), index, isDraining, isLeaving));
  }

  void markDown(String nodeId, long index) {
    NodeRecord node = requireNonNull(nodes.get(nodeId));
    putRecord(
        new NodeRecord(
            node.info().withState(NodeState.DOWN), index, node.isDraining(), node.isLeaving()));
  }

  Outcome setFault(Change.SetFault change) {
    NodeRecord node = requireNonNull(nodes.get(change.nodeId()));
    putRecord(
        new NodeRecord(
            node.info().withFault(change.fault()),
            node.changedIndex(),
            node.isDraining(),
            node.isLeaving()));
    return Outcome.SUCCESS;
  }

  Outcome drainNode(Change.DrainNode change) {
    NodeRecord target = nodes.get(change.nodeId());
    if (change.isRemoval()
        && (target == null ? removed.containsKey(change.nodeId()) : target.isLeaving())) {
      // A client repeats a removal whose outcome it did not learn.
      return Outcome.SUCCESS;
    }
    if (target == null) {
      return refuseChange("the cluster has no node \"" + change.nodeId() + "\"");
    }
    NodeInfo node = target.info();
    List<NodeRecord> others = listOtherRecords(target);
    if (others.stream().noneMatch(other -> other.info().state() == NodeState.UP)) {
      return refuseChange(
          "no node other than \"" + node.id() + "\" can take tasks; start one first");
    }
    if (change.isRemoval() && node.role() == NodeRole.SERVER && !hasRunningMajority(others)) {
      return refuseChange(
          "without \""
              + node.id()
              + "\" no majority of servers would be running; restart or remove those that are down first");
    }
    NodeInfo drained = node.isRunning() ? node.withState(NodeState.DRAINING) : node;
    putRecord(
        new NodeRecord(
            drained, target.changedIndex(), true, target.isLeaving() || change.isRemoval()));
    return Outcome.SUCCESS;
  }

  void unregisterNode(String nodeId) {
    NodeRecord node = nodes.get(nodeId);
    if (node == null || !node.isLeaving()) {
      return;
    }
    nodes.remove(nodeId);
    recordsById.remove(nodeId);
    clearCaches();
    removed.put(nodeId, getRemovalToken(node.info()));
    if (removed.size() > MAX_NODE_COUNT) {
      removed.remove(removed.keySet().iterator().next());
    }
  }

  private void putRecord(NodeRecord node) {
    nodes.put(node.info().id(), node);
    recordsById.put(node.info().id(), node);
    clearCaches();
  }

  private void clearCaches() {
    cachedNodes = null;
    cachedServers = null;
  }

  private List<NodeRecord> listOtherRecords(NodeRecord excluded) {
    return nodes.values().stream().filter(other -> !other.equals(excluded)).toList();
  }

  private boolean hasRunningMajority(List<NodeRecord> records) {
    List<NodeInfo> servers = listServersOf(records);
    MachineQuota quota = quotaFunction.apply(servers);
    return 2 * quota.selectServers(servers.stream().filter(NodeInfo::isRunning).toList()).size()
        > quota.selectServers(servers).size();
  }

  private static long getRemovalToken(NodeInfo node) {
    return node.role() == NodeRole.SERVER ? node.incarnation() : node.startId();
  }

  private static Outcome refuseChange(String message) {
    return Outcome.createFailure(NodeCatalog.NODE_CONFLICT, message);
  }
}
