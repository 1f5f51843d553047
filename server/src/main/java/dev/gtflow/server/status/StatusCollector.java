package dev.gtflow.server.status;

import dev.gtflow.protocol.admin.DiskUsage;
import dev.gtflow.protocol.admin.Partitioning;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.group.GroupSummary;
import dev.gtflow.protocol.net.Message;
import dev.gtflow.protocol.net.MessageType;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.runtime.monitor.TaskStatus;
import dev.gtflow.runtime.node.NodeServices;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Gathers what only each node knows, with one request per node. Main loop only. */
public final class StatusCollector {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(1500);

  private static final long RELAY_TIMEOUT_NANOS = CALL_TIMEOUT_NANOS + TimeUnit.SECONDS.toNanos(1);

  /** Beyond this many nodes, a relay asks each group of adjacent identifiers. */
  private static final int MAX_DIRECT_COUNT = 64;

  /** The length of a row in the Raft grid of the largest clusters, whose members are connected. */
  private static final int RELAY_GROUP_SIZE = 32;

  private static final int FALLBACK_RELAY_COUNT = 4;

  @MessageType(id = 539, urgent = true)
  record GetNodeReports(List<String> nodeIds) implements Message {}

  record NodeReports(Map<String, NodeReport> reports) {}

  @MessageType(id = 530, urgent = true)
  record GetNodeReport() implements Message {}

  /**
   * What a node knows about itself.
   *
   * @param fault why it fails its self-check, or empty; without a majority the metadata lacks this
   * @param problem a lesser problem with its storage
   * @param unreachableNodeIds the nodes that clients have reported to it
   * @param backupJobIds the jobs of which a backup pins logs on it
   * @param partitionings by job id, what it has decided as the leader
   * @param readerGroups by job id, those that it coordinates
   */
  public record NodeReport(
      List<TaskStatus> tasks,
      String fault,
      boolean hasImpairedWrites,
      Optional<String> problem,
      DiskUsage disk,
      List<String> unreachableNodeIds,
      List<Long> backupJobIds,
      Map<Long, Partitioning> partitionings,
      Map<Long, List<GroupSummary>> readerGroups) {}

  private final ClusterView cluster;
  private final FailureReporter failureReporter;
  private final Messenger messenger;

  /** Also serves {@code localReport} to other nodes. */
  public StatusCollector(NodeServices services, Supplier<NodeReport> localReport) {
    cluster = services.cluster();
    failureReporter = services.failureReporter();

    messenger = services.messenger();
    messenger.serve(
        GetNodeReport.class,
        Permission.NODE,
        (peer, request) -> CompletableFuture.completedFuture(localReport.get()));
    messenger.serve(
        GetNodeReports.class,
        Permission.NODE,
        (peer, request) ->
            collectDirectly(
                    request.nodeIds().stream()
                        .flatMap(nodeId -> cluster.findNode(nodeId).stream())
                        .toList())
                .thenApply(NodeReports::new));
  }

  /** Returns the statuses of those {@code tasks} whose owners answer in time. Never fails. */
  public CompletableFuture<Map<TaskId, TaskStatus>> collectStatuses(Collection<TaskId> tasks) {
    Set<TaskId> selection = new HashSet<>(tasks);
    List<NodeInfo> owners =
        tasks.stream().flatMap(task -> cluster.findOwner(task).stream()).distinct().toList();
    return collectReports(owners)
        .thenApply(
            reports -> {
              // Starts the probes by which this node finds a broken link. A report that a relay
              // omits says nothing about this node's links, unless no relay has answered.
              if (owners.size() <= MAX_DIRECT_COUNT || reports.isEmpty()) {
                owners.stream()
                    .filter(NodeInfo::isRunning)
                    .map(NodeInfo::id)
                    .filter(id -> !reports.containsKey(id) && !id.equals(cluster.getLocalNodeId()))
                    .limit(MAX_DIRECT_COUNT)
                    .forEach(failureReporter::reportUnresponsive);
              }
              Map<TaskId, TaskStatus> statuses = mergeStatuses(reports.values());
              statuses.keySet().retainAll(selection);
              return statuses;
            });
  }

  /** Returns the reports of those running {@code nodes} that answer in time. */
  public CompletableFuture<Map<String, NodeReport>> collectReports(Collection<NodeInfo> nodes) {
    List<NodeInfo> runningNodes = nodes.stream().filter(NodeInfo::isRunning).toList();
    if (runningNodes.size() <= MAX_DIRECT_COUNT) {
      return collectDirectly(runningNodes);
    }
    return mergeReports(
        listRelayGroups(runningNodes).stream().map(this::collectThroughRelay).toList());
  }

  /** Divides the running {@code nodes} into groups that are connected among themselves. */
  List<List<NodeInfo>> listRelayGroups(Collection<NodeInfo> nodes) {
    Set<NodeInfo> selection = Set.copyOf(nodes);
    List<NodeInfo> allNodes = List.copyOf(cluster.getNodes());
    return IntStream.iterate(0, index -> index < allNodes.size(), index -> index + RELAY_GROUP_SIZE)
        .mapToObj(
            index ->
                allNodes.stream()
                    .skip(index)
                    .limit(RELAY_GROUP_SIZE)
                    .filter(node -> node.isRunning() && selection.contains(node))
                    .toList())
        .filter(group -> !group.isEmpty())
        .toList();
  }

  /** Returns the addresses of a group, first those from which this node has heard last. */
  List<Peer> listRelays(List<NodeInfo> group) {
    return group.stream()
        .map(NodeInfo::address)
        .sorted(Comparator.comparingLong(messenger::getLastReceiveNanos).reversed())
        .toList();
  }

  /** Returns the reports of a bounded number of nodes, which need not be in the metadata. */
  CompletableFuture<Map<String, NodeReport>> collectByAddress(List<ServerAddress> nodes) {
    return mergeReports(
        nodes.stream()
            .limit(MAX_DIRECT_COUNT)
            .map(
                node ->
                    requestReport(node.address())
                        .thenApply(report -> Map.of(node.nodeId(), report)))
            .toList());
  }

  private CompletableFuture<Map<String, NodeReport>> collectDirectly(List<NodeInfo> nodes) {
    return collectByAddress(
        nodes.stream().map(node -> new ServerAddress(node.id(), node.address())).toList());
  }

  private CompletableFuture<Map<String, NodeReport>> collectThroughRelay(List<NodeInfo> group) {
    GetNodeReports request = new GetNodeReports(group.stream().map(NodeInfo::id).toList());
    List<Peer> relays = listRelays(group);
    Function<Peer, CompletableFuture<Map<String, NodeReport>>> callRelay =
        relay ->
            messenger
                .call(relay, request, NodeReports.class, RELAY_TIMEOUT_NANOS)
                .thenApply(NodeReports::reports);
    return callRelay
        .apply(relays.get(0))
        .exceptionallyCompose(
            failure ->
                mergeReports(
                    relays.stream().skip(1).limit(FALLBACK_RELAY_COUNT).map(callRelay).toList()));
  }

  /** Ignores the requests that fail. */
  private static CompletableFuture<Map<String, NodeReport>> mergeReports(
      List<CompletableFuture<Map<String, NodeReport>>> requests) {
    Map<String, NodeReport> reports = new TreeMap<>();
    return CompletableFuture.allOf(
            requests.stream()
                .map(request -> request.thenAccept(reports::putAll))
                .toArray(CompletableFuture<?>[]::new))
        .handle((done, failure) -> reports);
  }

  /** Omits statuses of superseded epochs. */
  public Map<TaskId, TaskStatus> mergeStatuses(Collection<NodeReport> reports) {
    Map<TaskId, TaskStatus> statuses = new TreeMap<>();
    reports.stream()
        .flatMap(report -> report.tasks().stream())
        .filter(
            status ->
                cluster
                    .findAssignment(status.task())
                    .filter(assignment -> assignment.epoch() == status.epoch())
                    .isPresent())
        .forEach(status -> statuses.put(status.task(), status));
    return statuses;
  }

  private CompletableFuture<NodeReport> requestReport(Peer address) {
    return messenger.call(address, new GetNodeReport(), NodeReport.class, CALL_TIMEOUT_NANOS);
  }
}
