package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.cluster.NodeRole;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.identity.PeerPolicy;
import dev.gtflow.protocol.identity.ProcessIdentity;
import dev.gtflow.protocol.identity.Refusal;
import dev.gtflow.protocol.identity.SupersededException;
import dev.gtflow.protocol.net.Futures;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which processes a node talks to, and ends this one when peers show it to be redundant.
 */
final class NodePeerPolicy implements PeerPolicy {
  private static final Logger LOG = LoggerFactory.getLogger(NodePeerPolicy.class);
  private static final long REFUSAL_LIFETIME_NANOS = SECONDS.toNanos(10);

  private final Environment environment;
  private final LocalIdentity identity;
  private final WitnessService witness;
  private final ControlPlane control;
  private final List<ServerAddress> configuredServers;
  private final BooleanSupplier isReady;
  private final BiConsumer<Peer, ProcessIdentity> peerListener;
  private final HistoryGuard historyGuard;
  private final Function<ProcessIdentity, Optional<Refusal>> startupFilter;
  private boolean isProbing;
  private Optional<Membership> enclosingCluster = Optional.empty();
  private Optional<String> recentRefusal = Optional.empty();

  NodePeerPolicy(
      Environment environment,
      LocalIdentity identity,
      WitnessService witness,
      ControlPlane control,
      List<ServerAddress> configuredServers,
      BooleanSupplier isReady,
      BiConsumer<Peer, ProcessIdentity> peerListener,
      HistoryGuard historyGuard,
      Function<ProcessIdentity, Optional<Refusal>> startupFilter) {
    this.historyGuard = historyGuard;
    this.startupFilter = startupFilter;
    this.peerListener = peerListener;
    this.environment = environment;
    this.identity = identity;
    this.witness = witness;
    this.control = control;
    this.configuredServers = configuredServers;
    this.isReady = isReady;
  }

  @Override
  public ProcessIdentity getLocalIdentity() {
    return identity.getProcess();
  }

  @Override
  public Membership getMembership() {
    return identity.getMembership();
  }

  @Override
  public Optional<Refusal> findRefusal(Peer address, ProcessIdentity remote) {
    Optional<Refusal> mismatch = getLocalIdentity().findClusterMismatch(remote);
    if (mismatch.isPresent() || address.isClient()) {
      return mismatch;
    }
    if (!remote.address().equals(address) && !isAlias(address, remote)) {
      return Optional.of(remote.createWrongNodeRefusal(address));
    }
    if (remote.nodeId().equals(getLocalIdentity().nodeId()) && remote.hasClaim()) {
      return Optional.of(
          new Refusal(
              Refusal.Kind.WRONG_NODE, "the process at " + address + " has this node's node.id"));
    }
    // The registrations that a worker knows may have been rolled back by a restore.
    if (control.getRole() == NodeRole.WORKER
        && remote.historyId() != getLocalIdentity().historyId()) {
      return Optional.empty();
    }
    return startupFilter.apply(remote).or(() -> checkSupersession(remote));
  }

  private Optional<Refusal> checkSupersession(ProcessIdentity remote) {
    // The registrations that this server knows may be those of an abandoned history. It learns that
    // from the peer's metadata, and HistoryFence drops all other messages.
    boolean isMetadataInDoubt =
        getLocalIdentity().isRegisteredServer()
            && remote.isRegisteredServer()
            && remote.historyId() != getLocalIdentity().historyId()
            && !control.isConnected();
    return findLaterRun(remote)
        .filter(cause -> !isMetadataInDoubt)
        .or(() -> witness.findLoss(remote))
        .map(
            cause ->
                historyGuard
                    .checkSupersededPeer(remote)
                    .orElseGet(
                        () ->
                            new Refusal(
                                Refusal.Kind.SUPERSEDED,
                                "node " + remote.nodeId() + " is superseded: " + cause)));
  }

  @Override
  public void onPeerAccepted(Peer address, ProcessIdentity remote) {
    witness.trackPeer(remote);
    historyGuard.trackPeer(remote);
    peerListener.accept(address, remote);
  }

  @Override
  public void onPeerRefused(Peer address, ProcessIdentity remote, Refusal refusal) {
    // A misconfigured peer keeps retrying.
    if (recentRefusal.isEmpty()) {
      recentRefusal = Optional.of(refusal.reason());
      environment
          .getMainLoop()
          .schedule(REFUSAL_LIFETIME_NANOS, () -> recentRefusal = Optional.empty());
      LOG.warn("refused a peer: {}", refusal.reason());
    }
    if (refusal.kind() == Refusal.Kind.FOREIGN_CLUSTER
        && remote.isEstablished()
        && !address.isClient()
        && !isProbing) {
      isProbing = true;
      Futures.onCompletion(
          environment.getNetwork().probeAddress(address),
          (result, failure) -> {
            if (result == null) {
              isProbing = false;
            } else {
              handleOtherCluster(result.membership());
            }
          });
    }
  }

  @Override
  public void onRefusedByPeer(ProcessIdentity remote, Refusal refusal) {
    String message = "node " + remote.nodeId() + " refuses this process: " + refusal.reason();
    if (refusal.kind() == Refusal.Kind.SUPERSEDED) {
      environment.halt(
          new SupersededException(message, /* isRestartable= */ !isReady.getAsBoolean()));
    } else if (refusal.kind() == Refusal.Kind.DUPLICATE
        && getLocalIdentity().registeredIndex() == 0) {
      environment.halt(new SupersededException(message, /* isRestartable= */ false));
    }
  }

  /** Returns the reason of a refusal in the last seconds. */
  Optional<String> findRecentRefusal() {
    return recentRefusal;
  }

  /** Describes another cluster that lists all servers of this one, which has had a job too. */
  Optional<String> findSplit() {
    return enclosingCluster.map(
        other ->
            "all servers of this cluster also belong to cluster %d, so they probably started with empty disks; to return them to it, move their data directories away and start them again"
                .formatted(other.clusterId()));
  }

  /** Describes the run that the controller has registered in place of {@code process}, if any. */
  Optional<String> findLaterRun(ProcessIdentity process) {
    return control
        .findLaterRun(process.nodeId(), process.startId(), process.registeredIndex())
        .map(
            node ->
                "the cluster has since registered process %d at %s under its node.id"
                    .formatted(node.pid(), node.address()));
  }

  /** The configured list may name a server by another host name than the server's own. */
  private boolean isAlias(Peer address, ProcessIdentity remote) {
    // Only a bootstrap voter's list must have the servers' true identifiers.
    boolean isIdKnown = configuredServers.contains(identity.getLocalNode());
    return configuredServers.stream()
            .anyMatch(
                server ->
                    server.address().equals(address)
                        && (!isIdKnown || server.nodeId().equals(remote.nodeId())))
        && !getMembership().listAddresses().contains(address);
  }

  /**
   * Servers with empty disks found a new cluster if they reach no other. Such a cluster has nothing
   * to lose until its first job, so it yields to the one that its servers belong to.
   */
  private void handleOtherCluster(Membership other) {
    Membership own = getMembership();
    List<ServerAddress> ownServers =
        own.servers().isEmpty() ? List.of(identity.getLocalNode()) : own.servers();
    boolean isPartOfOther =
        other.isEstablished()
            && own.clusterId() != other.clusterId()
            && Set.copyOf(other.listAllServers()).containsAll(ownServers);
    if (own.isEstablished()) {
      enclosingCluster = isPartOfOther ? Optional.of(other) : Optional.empty();
      environment
          .getMainLoop()
          .schedule(
              REFUSAL_LIFETIME_NANOS,
              () -> {
                enclosingCluster = Optional.empty();
                isProbing = false;
              });
    } else if (!isPartOfOther) {
      isProbing = false;
    } else {
      identity.switchCluster(
          other,
          new SupersededException(
              "this node's cluster never had a job, and its servers belong to cluster "
                  + other.clusterId(),
              /* isRestartable= */ true));
    }
  }
}
