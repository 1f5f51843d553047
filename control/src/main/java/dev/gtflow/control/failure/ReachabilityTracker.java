package dev.gtflow.control.failure;

import dev.gtflow.control.follower.FaultPublisher;
import dev.gtflow.control.follower.LeaderChannel;
import dev.gtflow.control.follower.LeaderInput;
import dev.gtflow.control.metadata.ControlContext;
import dev.gtflow.control.metadata.Replica;
import dev.gtflow.protocol.cluster.FailureReporter;
import dev.gtflow.protocol.cluster.JobCatalog;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.TaskId;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.route.UnreachableOwnerReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * This node's own opinion of the nodes that it talks to. A broken connection or a complaint from
 * the data path starts probes, which continue until the node answers or the controller declares it
 * down.
 */
public final class ReachabilityTracker implements FailureReporter {
  /** A refusal is nearly always an exit. Reports of hundreds would delay the leader's probes. */
  private static final int TIMEOUTS_UNTIL_REFUSAL_REPORT = 5;

  /** Exceeds the interval at which a waiting HTTP client repeats its request. */
  private static final long HTTP_CLIENT_LIFETIME_NANOS = TimeUnit.SECONDS.toNanos(12);

  /** For one link in one heartbeat. Thousands of clients may report the same node. */
  private static final int MAX_FORWARDED_CLIENT_COUNT = 8;

  private record ClientLink(String nodeId, List<Long> jobIds) {}

  private static final class Suspicion {
    final NodeInfo node;
    final long sinceNanos;
    final CompletableFuture<Void> resolution = new CompletableFuture<>();
    boolean isUnreachable;
    boolean hasExited;

    Suspicion(NodeInfo node, long sinceNanos) {
      this.node = node;
      this.sinceNanos = sinceNanos;
    }
  }

  private final ControlContext context;
  private final EventLoop loop;
  private final Replica replica;
  private final Prober prober;
  private final LeaderChannel channel;
  private final JobCatalog jobs;
  private final FaultPublisher faults;
  private final Map<String, Suspicion> suspicions = new LinkedHashMap<>();
  private final AtomicInteger pendingHttpRequestCount = new AtomicInteger();
  private final Set<String> recentlyAliveIds = new HashSet<>();
  private final Set<TaskId> recentlyStalledTasks = new HashSet<>();
  private final Map<String, Long> clientReportNanos = new TreeMap<>();
  private final Map<ClientLink, Set<Peer>> recentClientsByLink = new HashMap<>();
  private Function<Peer, List<Long>> clientJobFinder = client -> List.of();
  private volatile long httpRequestNanos = Network.NEVER;
  private long nextLinkReportNanos;

  public ReachabilityTracker(
      ControlContext context,
      Prober prober,
      LeaderChannel channel,
      JobCatalog jobs,
      FaultPublisher faults) {
    this.faults = faults;
    this.context = context;
    this.loop = context.getLoop();
    this.replica = context.replica();
    this.prober = prober;
    this.channel = channel;
    this.jobs = jobs;
    context
        .messenger()
        .subscribe(
            UnreachableOwnerReport.class,
            Permission.ANY,
            (client, report) ->
                findNodesAt(report.owner())
                    .map(NodeInfo::id)
                    .forEach(
                        client.isClient()
                            ? nodeId ->
                                reportUnreachableFromClient(
                                    client,
                                    new ClientLink(nodeId, clientJobFinder.apply(client)),
                                    report.silenceMillis())
                            : this::reportUnresponsive));
    context
        .messenger()
        .addDisconnectListener(
            (peer, cause, detail) -> {
              if (!peer.isClient()) {
                findNodesAt(peer).forEach(this::startProbing);
              }
            });
  }

  @Override
  public void reportUnresponsive(String nodeId) {
    if (!recentlyAliveIds.contains(nodeId)) {
      replica.findNode(nodeId).filter(this::hasDirectLink).ifPresent(this::startProbing);
    }
  }

  /**
   * Returns false if this node reaches {@code node} only through relays. A probe would then open a
   * connection that nothing else needs; the relays probe their own neighbors.
   */
  boolean hasDirectLink(NodeInfo node) {
    return !context.messenger().isOnlyRelayed(node.address());
  }

  /** Returns the running nodes whose addresses refuse connections. */
  List<NodeInfo> listExitedNodes() {
    return suspicions.values().stream()
        .filter(suspicion -> suspicion.hasExited)
        .map(suspicion -> suspicion.node)
        .filter(this::isRunning)
        .toList();
  }

  /** Returns a future that completes when {@code node} answers a probe or its run has ended. */
  CompletableFuture<Void> probeUntilResolved(NodeInfo node) {
    startProbing(node);
    Suspicion suspicion = suspicions.get(node.id());
    return suspicion == null ? CompletableFuture.completedFuture(null) : suspicion.resolution;
  }

  /** Returns the nodes that this node reaches, but a client reported within {@code maxAgeNanos}. */
  public List<String> listReportedByClients(long maxAgeNanos) {
    clientReportNanos.keySet().removeIf(this::isSuspected);
    return clientReportNanos.entrySet().stream()
        .filter(report -> loop.nowNanos() - report.getValue() < maxAgeNanos)
        .map(Map.Entry::getKey)
        .toList();
  }

  public void setClientJobFinder(Function<Peer, List<Long>> finder) {
    clientJobFinder = finder;
  }

  /** See {@code ControlPlane.trackHttpRequest}. */
  public void trackHttpRequest(CompletableFuture<?> response) {
    pendingHttpRequestCount.incrementAndGet();
    Futures.onCompletion(
        response,
        (reply, failure) -> {
          httpRequestNanos = loop.nowNanos();
          pendingHttpRequestCount.decrementAndGet();
        });
  }

  private boolean hasHttpClients() {
    return pendingHttpRequestCount.get() > 0
        || loop.nowNanos() - httpRequestNanos < HTTP_CLIENT_LIFETIME_NANOS;
  }

  private void reportUnreachableFromClient(Peer client, ClientLink link, int silenceMillis) {
    if (isSuspected(link.nodeId())) {
      return;
    }
    Set<Peer> clients = recentClientsByLink.computeIfAbsent(link, key -> new HashSet<>());
    if (clients.isEmpty()) {
      loop.schedule(context.timeouts().getHeartbeatNanos(), () -> recentClientsByLink.remove(link));
    }
    if (clients.size() < MAX_FORWARDED_CLIENT_COUNT && clients.add(client)) {
      clientReportNanos.put(link.nodeId(), loop.nowNanos());
      channel.sendInput(
          new LeaderInput.BrokenClientLink(
              link.nodeId(), silenceMillis, link.jobIds(), client.host()));
    }
  }

  @Override
  public void reportCommitStall(TaskId task, long epoch) {
    if (recentlyStalledTasks.add(task)) {
      loop.schedule(
          context.timeouts().getHeartbeatNanos(), () -> recentlyStalledTasks.remove(task));
      channel.sendInput(new LeaderInput.CommitStall(task, epoch));
    }
  }

  @Override
  public void reportTaskFailure(
      TaskId task, long epoch, boolean isNodeFault, Runnable onRecurrence) {
    faults.reportTaskFailure(task, epoch, isNodeFault, onRecurrence);
  }

  @Override
  public CompletableFuture<?> reportSuspension(TaskId task, long epoch, String cause) {
    return faults.reportSuspension(task, epoch, cause);
  }

  @Override
  public void requestNewEpoch(TaskId task, long epoch) {
    jobs.restartTask(task, epoch);
  }

  @Override
  public boolean isSuspected(String nodeId) {
    if (nodeId.equals(replica.getLocalNodeId())) {
      return false;
    }
    Suspicion suspicion = suspicions.get(nodeId);
    return (suspicion != null && suspicion.isUnreachable && isRunning(suspicion.node))
        || !replica.findNode(nodeId).map(NodeInfo::isRunning).orElse(false);
  }

  private Stream<NodeInfo> findNodesAt(Peer address) {
    return replica.getNodes().stream().filter(node -> node.address().equals(address));
  }

  private boolean isRunning(NodeInfo node) {
    return replica.getMetadata().getNodeTable().isRunning(node.id(), node.startId());
  }

  private void startProbing(NodeInfo node) {
    Suspicion existing = suspicions.get(node.id());
    if (node.isRunning() && (existing == null || existing.node.startId() != node.startId())) {
      Suspicion suspicion = new Suspicion(node, loop.nowNanos());
      suspicions.put(node.id(), suspicion);
      probeNode(suspicion);
    }
  }

  private void probeNode(Suspicion suspicion) {
    if (isRunning(suspicion.node)) {
      Futures.reportFailure(
          prober
              .probeNode(suspicion.node, context.timeouts().getFailureNanos() / 2)
              .thenAccept(result -> handleResult(suspicion, result)));
    } else {
      suspicions.remove(suspicion.node.id(), suspicion);
      suspicion.resolution.complete(null);
    }
  }

  private void handleResult(Suspicion suspicion, Prober.Result result) {
    String nodeId = suspicion.node.id();
    long heartbeatNanos = context.timeouts().getHeartbeatNanos();
    boolean isUnreachable = result != Prober.Result.ALIVE;
    if (suspicion.isUnreachable != isUnreachable) {
      suspicion.isUnreachable = isUnreachable;
      replica.notifyListeners();
    }
    if (isUnreachable) {
      suspicion.hasExited = result == Prober.Result.EXITED;
      reportBrokenLinks();
      loop.schedule(heartbeatNanos, () -> probeNode(suspicion));
      return;
    }
    if (suspicions.remove(nodeId, suspicion) && recentlyAliveIds.add(nodeId)) {
      loop.schedule(heartbeatNanos, () -> recentlyAliveIds.remove(nodeId));
    }
    suspicion.resolution.complete(null);
  }

  /** A failed node is reported by its watcher. All others report only what outlasts that. */
  private void reportBrokenLinks() {
    long now = loop.nowNanos();
    long failureNanos = context.timeouts().getFailureNanos();
    if (now < nextLinkReportNanos) {
      return;
    }
    // A connection gets two attempts.
    long brokenNanos =
        Math.max(failureNanos, 2 * context.timeouts().getConnectNanos(replica.getNodes().size()));
    List<String> nodeIds =
        suspicions.values().stream()
            .filter(
                suspicion ->
                    suspicion.isUnreachable
                        && now - suspicion.sinceNanos
                            > (suspicion.hasExited
                                ? TIMEOUTS_UNTIL_REFUSAL_REPORT * failureNanos
                                : brokenNanos)
                        && isRunning(suspicion.node))
            .map(suspicion -> suspicion.node.id())
            .toList();
    if (!nodeIds.isEmpty()) {
      nextLinkReportNanos = now + failureNanos / 2;
      channel.resendInput(
          new LeaderInput.BrokenLinks(replica.getLocalNodeId(), nodeIds, hasHttpClients()));
    }
  }
}
