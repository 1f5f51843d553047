package dev.gtflow.client.cluster;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.protocol.cluster.ClusterSearch;
import dev.gtflow.protocol.env.Cancellable;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.PeerPolicy;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.Permission;
import dev.gtflow.protocol.net.RequestException;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * A client's knowledge of its cluster. The configured servers serve the first contact; afterwards
 * the client follows the membership. Once the cluster has had a job, the client talks to no other.
 */
public final class ClientDirectory implements ServerDirectory, PeerPolicy {
  /** Error code: another cluster has replaced the one that the client was connected to. */
  public static final String FOREIGN_CLUSTER = "foreign_cluster";

  private static final long REFRESH_INTERVAL_NANOS = SECONDS.toNanos(30);
  private static final long RETRY_NANOS = SECONDS.toNanos(1);

  private final EventLoop loop;
  private final Network network;
  private final Messenger messenger;
  private final RandomGenerator random;
  private final List<Peer> configuredServers;
  private final Set<Peer> connectedNodes = new LinkedHashSet<>();
  private final Map<Peer, Refusal> foreignServers = new LinkedHashMap<>();
  private Membership membership = Membership.UNKNOWN;
  private List<Peer> servers = List.of();
  private List<Peer> firstContacts = List.of();
  private ProcessIdentity identity;
  private CompletableFuture<Void> search = CompletableFuture.completedFuture(null);
  private Optional<String> searchFailure = Optional.empty();
  private Cancellable refreshTimer = Cancellable.NONE;

  private ClientDirectory(
      Environment environment, Messenger messenger, List<Peer> configuredServers) {
    this.messenger = messenger;
    this.configuredServers = List.copyOf(configuredServers);
    loop = environment.getMainLoop();
    network = environment.getNetwork();
    random = environment.createRandom();
    identity = ProcessIdentity.createAnonymous(network.getLocalPeer(), 0);
  }

  /** Returns the directory of the environment's network, and creates it on the first call. */
  public static ClientDirectory getOrCreate(
      Environment environment, Messenger messenger, List<Peer> configuredServers) {
    if (environment.getNetwork().getPeerFilter().getPolicy() instanceof ClientDirectory existing) {
      return existing;
    }
    ClientDirectory directory = new ClientDirectory(environment, messenger, configuredServers);
    environment.getNetwork().getPeerFilter().setPolicy(directory);
    messenger.addDisconnectListener((peer, cause, detail) -> directory.handleDisconnect(peer));
    messenger.subscribe(
        Membership.Update.class,
        Permission.NODE,
        (peer, update) -> directory.handleUpdate(update.membership()));
    return directory;
  }

  @Override
  public List<Peer> getServers() {
    return servers;
  }

  @Override
  public boolean isEstablished() {
    return membership.isEstablished();
  }

  /** Returns the configured addresses that answered, which may be tunnels or workers. */
  public List<Peer> getFirstContacts() {
    return firstContacts;
  }

  @Override
  public Optional<String> findSearchFailure() {
    return searchFailure;
  }

  @Override
  public CompletableFuture<Void> findCluster() {
    if (membership.isEstablished()) {
      return CompletableFuture.completedFuture(null);
    }
    if (search.isDone()) {
      search =
          ClusterSearch.findCluster(loop, messenger, configuredServers, random)
              .whenComplete(
                  (result, failure) ->
                      searchFailure = Optional.ofNullable(failure).map(Throwable::getMessage))
              .thenAccept(
                  result -> {
                    firstContacts = result.contacts();
                    adoptMembership(result.membership());
                    scheduleRefresh(REFRESH_INTERVAL_NANOS);
                  });
    }
    return search;
  }

  @Override
  public Optional<RequestException> findPermanentFailure() {
    return foreignServers.values().stream()
        .findFirst()
        .filter(refusal -> 2 * foreignServers.size() > servers.size())
        .map(
            refusal ->
                new RequestException(
                    FOREIGN_CLUSTER,
                    "another cluster has replaced this client's: " + refusal.reason()));
  }

  @Override
  public ProcessIdentity getLocalIdentity() {
    return identity;
  }

  @Override
  public Optional<Refusal> findRefusal(Peer address, ProcessIdentity remote) {
    boolean isExpected =
        remote.address().equals(address)
            || (configuredServers.contains(address) && !servers.contains(address));
    return identity
        .findClusterMismatch(remote)
        .or(
            () ->
                isExpected
                    ? Optional.empty()
                    : Optional.of(remote.createWrongNodeRefusal(address)));
  }

  @Override
  public void onPeerAccepted(Peer address, ProcessIdentity remote) {
    connectedNodes.add(address);
    foreignServers.remove(address);
    if (remote.isEstablished() && remote.clusterId() == membership.clusterId()) {
      adoptMembership(new Membership(remote.clusterId(), true, 0, List.of(), List.of()));
    }
  }

  @Override
  public void onPeerRefused(Peer address, ProcessIdentity remote, Refusal refusal) {
    if (refusal.kind() == Refusal.Kind.FOREIGN_CLUSTER
        && remote.isEstablished()
        && remote.address().equals(address)
        && servers.contains(address)) {
      foreignServers.put(address, refusal);
    }
  }

  private void adoptMembership(Membership answer) {
    boolean isSameCluster = answer.clusterId() == membership.clusterId();
    Membership merged = isSameCluster ? membership.mergeWith(answer) : answer;
    if (merged.equals(membership)
        || answer.clusterId() == 0
        || (membership.isEstablished() && !isSameCluster)) {
      return;
    }
    membership = merged;
    // A server that has lost its identity file knows its cluster, but no servers yet.
    List<Peer> addresses =
        new ArrayList<>(
            merged.servers().isEmpty()
                ? firstContacts
                : merged.servers().stream().map(ServerAddress::address).toList());
    Collections.shuffle(addresses, new Random(random.nextLong()));
    servers = addresses;
    foreignServers.clear();
    identity =
        ProcessIdentity.createAnonymous(
            network.getLocalPeer(), merged.isEstablished() ? merged.clusterId() : 0);
    network.getPeerFilter().recheckPeers();
  }

  private void handleUpdate(Membership update) {
    if (update.clusterId() == membership.clusterId()) {
      adoptMembership(update);
    }
  }

  private void handleDisconnect(Peer node) {
    if (connectedNodes.remove(node) && !servers.isEmpty()) {
      // The node may have been removed. The delay is random, as all clients notice at once.
      scheduleRefresh(random.nextLong(RETRY_NANOS));
    }
  }

  private void scheduleRefresh(long delayNanos) {
    refreshTimer.cancel();
    refreshTimer = loop.schedule(delayNanos, this::refreshMembership);
  }

  private void refreshMembership() {
    CompletableFuture<Void> refresh =
        membership.isEstablished()
            ? ClusterSearch.fetchMembership(messenger, selectNode(), membership.index())
                .thenAccept(this::adoptMembership)
            : findCluster();
    Futures.onCompletion(
        refresh,
        (unused, failure) ->
            scheduleRefresh(failure == null ? REFRESH_INTERVAL_NANOS : RETRY_NANOS));
  }

  private Peer selectNode() {
    List<Peer> candidates =
        connectedNodes.isEmpty()
            ? Stream.concat(servers.stream(), configuredServers.stream()).toList()
            : List.copyOf(connectedNodes);
    return candidates.get(random.nextInt(candidates.size()));
  }
}
