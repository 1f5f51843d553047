package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.client.cluster.ServerDirectory;
import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.cluster.ClusterSearch;
import dev.gtflow.protocol.cluster.ClusterView;
import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import dev.gtflow.storage.node.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins a node to its cluster, keeps its membership current, and ends it when another process has
 * taken its place. docs/internals/identity.md describes the protocol. Main loop only.
 */
public final class IdentityService implements ServerDirectory {
  private static final Logger LOG = LoggerFactory.getLogger(IdentityService.class);
  private static final long STALL_LOG_INTERVAL_NANOS = SECONDS.toNanos(10);
  private static final long SEARCH_RETRY_NANOS = MILLISECONDS.toNanos(250);

  private final Environment environment;
  private final EventLoop loop;
  private final EventLoop diskLoop;
  private final Messenger messenger;
  private final ControlPlane control;
  private final List<ServerAddress> configuredServers;
  private final RandomGenerator random;
  private final LocalIdentity identity;
  private final WitnessService witness;
  private final NodePeerPolicy policy;
  private final HistoryFence historyFence;
  private final AbandonedData abandonedData;
  private final Set<Peer> clients = new LinkedHashSet<>();
  private Optional<ServerStartup> serverStartup = Optional.empty();
  private Optional<String> searchFailure = Optional.empty();
  private List<Peer> routeServers;
  private long startIdSum;
  private boolean isReady;

  public IdentityService(
      Environment environment,
      Messenger messenger,
      ControlPlane control,
      List<ServerAddress> configuredServers) {
    this.environment = environment;
    this.messenger = messenger;
    this.control = control;
    this.configuredServers = configuredServers;
    loop = environment.getMainLoop();
    diskLoop = environment.createLoop("identity-disk");
    random = environment.createRandom();
    routeServers = List.of(messenger.getLocalPeer());
    ClusterView view = control.getClusterView();
    identity =
        new LocalIdentity(environment, diskLoop, view.getLocalNodeId(), view.getLocalStartId());
    witness = new WitnessService(environment, messenger, diskLoop, identity);
    historyFence =
        new HistoryFence(
            identity,
            server ->
                !control.isConnected()
                    || control
                        .findLaterRun(server.nodeId(), server.startId(), server.registeredIndex())
                        .isPresent());
    abandonedData = new AbandonedData(environment, diskLoop);
    policy =
        new NodePeerPolicy(
            environment,
            identity,
            witness,
            control,
            configuredServers,
            () -> isReady,
            this::handlePeer,
            new HistoryGuard(
                environment,
                identity,
                witness,
                control,
                abandonedData,
                () -> serverStartup.orElseThrow().describeHistory().lineage().historyId()),
            peer -> serverStartup.flatMap(startup -> startup.checkPeerHistory(peer)));
    environment.getNetwork().getPeerFilter().setPolicy(policy);
    messenger.setHistoryFilter(historyFence::isOfOtherHistory);
    messenger.serve(
        Membership.Query.class,
        Permission.ANY,
        (peer, query) ->
            CompletableFuture.completedFuture(identity.getMembership().answerQuery(query)));
    messenger.addDisconnectListener(
        (peer, cause, detail) -> {
          clients.remove(peer);
          historyFence.forgetPeer(peer);
        });
    identity.addMembershipListener(this::distributeMembership);
    view.addListener(this::handleMetadataChange);
  }

  /** Completes once the server is registered and serves shards. */
  public CompletableFuture<Void> startServer(Storage storage, HostMarker hostMarker) {
    ServerStartup startup =
        new ServerStartup(
            environment, messenger, identity, witness, control, storage, abandonedData);
    serverStartup = Optional.of(startup);
    return monitorStart(startup.startServer(configuredServers, hostMarker, diskLoop))
        .thenRun(new SuccessorSearch(environment, messenger, control)::probeAtIntervals);
  }

  /** Completes once the worker is registered. */
  public CompletableFuture<Void> startWorker() {
    CompletableFuture<Void> hasCluster = new CompletableFuture<>();

    return monitorStart(
        identity
            .readFile()
            .thenCompose(
                stored -> {
                  identity.restoreIdentity(stored.orElse(StoredIdentity.EMPTY));
                  identity.enablePersistence();
                  searchCluster(hasCluster);
                  return hasCluster;
                })
            .thenCompose(unused -> control.joinCluster(Incarnations.NONE)));
  }

  public WitnessService getWitness() {
    return witness;
  }

  /** Returns the servers of the membership or, before that is known, the configured ones. */
  public List<ServerAddress> listKnownServers() {
    List<ServerAddress> servers = identity.getMembership().servers();
    return servers.isEmpty() ? configuredServers : servers;
  }

  /** Returns this node and the servers of its membership. */
  @Override
  public List<Peer> getServers() {
    return routeServers;
  }

  @Override
  public boolean isEstablished() {
    return identity.getMembership().isEstablished();
  }

  /** Describes what the start is waiting for, or afterwards the lost data that awaits repair. */
  public Optional<String> findProblem() {
    if (isReady) {
      return policy
          .findSplit()
          .or(abandonedData::findProblem)
          .or(() -> serverStartup.flatMap(ServerStartup::findUnrepairedLoss));
    }
    String refusal = policy.findRecentRefusal().map(reason -> "; " + reason).orElse("");
    return identity
        .findSaveFailure()
        .or(() -> serverStartup.flatMap(ServerStartup::findStallCause))
        .or(() -> searchFailure)
        .or(() -> policy.findRecentRefusal().map(reason -> "waiting for the controller"))
        .map(cause -> "starting: " + cause + refusal);
  }

  private CompletableFuture<Void> monitorStart(CompletableFuture<Void> start) {
    loop.schedule(STALL_LOG_INTERVAL_NANOS, this::logStall);
    return start.thenRun(() -> isReady = true);
  }

  private void logStall() {
    if (!isReady) {
      findProblem().ifPresent(problem -> LOG.warn("{}", problem));
      loop.schedule(STALL_LOG_INTERVAL_NANOS, this::logStall);
    }
  }

  private void handlePeer(Peer address, ProcessIdentity peer) {
    historyFence.trackPeer(address, peer);
    if (peer.address().isClient()) {
      clients.add(peer.address());
    } else if (!isReady) {
      loop.execute(() -> serverStartup.ifPresent(startup -> startup.handleCaller(peer)));
    }
  }

  private void searchCluster(CompletableFuture<Void> hasCluster) {
    if (identity.getClusterId() != 0) {
      hasCluster.complete(null);
      return;
    }
    Futures.onCompletion(
        ClusterSearch.findCluster(
            loop,
            messenger,
            configuredServers.stream().map(ServerAddress::address).toList(),
            random),
        (result, failure) -> {
          searchFailure =
              Optional.ofNullable(failure).map(cause -> RequestException.from(cause).getMessage());
          if (result != null) {
            identity.adoptMembership(result.membership());
          }
          loop.schedule(
              identity.getClusterId() == 0 ? SEARCH_RETRY_NANOS : 0,
              () -> searchCluster(hasCluster));
        });
  }

  private void handleMetadataChange() {
    ClusterView view = control.getClusterView();
    if (view.getClusterId() == 0) {
      return;
    }
    adoptCommittedMembership(view);
    if (view.getClusterId() != identity.getClusterId()) {
      throw new IllegalStateException(
          "the metadata is of cluster %d, but this node belongs to cluster %d"
              .formatted(view.getClusterId(), identity.getClusterId()));
    }
    identity.publishHistory(view.getHistoryId());
    if (identity.getProcess().registeredIndex() == 0
        && view.findNode(view.getLocalNodeId())
            .filter(node -> node.startId() == view.getLocalStartId())
            .isPresent()) {
      identity.publishRegistration(control.getMetadataIndex());
    }
    policy
        .findLaterRun(identity.getProcess())
        .ifPresent(
            cause ->
                environment.halt(
                    new SupersededException(
                        "this process is superseded: " + cause, /* isRestartable= */ false)));
    long sum = view.getNodes().stream().mapToLong(NodeInfo::startId).sum();
    if (sum != startIdSum) {
      startIdSum = sum;
      environment.getNetwork().getPeerFilter().recheckPeers();
    }
  }

  private void adoptCommittedMembership(ClusterView view) {
    Membership known = identity.getMembership();
    List<ServerAddress> servers =
        view.getServers().stream().map(IdentityService::toAddress).toList();
    Set<ServerAddress> staying = new HashSet<>(servers);
    List<ServerAddress> leaving =
        view.getNodes().stream()
            .filter(node -> node.role() == NodeRole.SERVER)
            .map(IdentityService::toAddress)
            .filter(server -> !staying.contains(server))
            .toList();
    boolean isUnchanged =
        known.index() > 0
            && servers.equals(known.servers())
            && leaving.equals(known.leavingServers());
    identity.adoptMembership(
        new Membership(
            view.getClusterId(),
            control.hasEverHadJob(),
            isUnchanged ? known.index() : control.getMetadataIndex(),
            servers,
            leaving));
  }

  private void distributeMembership() {
    Membership membership = identity.getMembership();
    control.setKnownServers(List.copyOf(membership.listAddresses()));

    List<Peer> peers =
        Stream.concat(
                Stream.of(messenger.getLocalPeer()),
                listKnownServers().stream().map(ServerAddress::address))
            .distinct()
            .collect(Collectors.toCollection(ArrayList::new));
    Collections.shuffle(peers, new Random(random.nextLong()));
    routeServers = peers;
    if (membership.leavingServers().contains(identity.getLocalNode())) {
      clients.forEach(client -> messenger.send(client, new Membership.Update(membership)));
    }
  }

  private static ServerAddress toAddress(NodeInfo node) {
    return new ServerAddress(node.id(), node.address());
  }
}
