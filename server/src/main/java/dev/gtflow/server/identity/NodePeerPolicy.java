package dev.gtflow.server.identity;

import static java.util.concurrent.TimeUnit.SECONDS;

import dev.gtflow.control.ControlPlane;
import dev.gtflow.protocol.cluster.ClusterView;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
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
  private final Consumer<ProcessIdentity> peerListener;
  private final Map<String, Long> contradictionNanosByServerId = new HashMap<>();
  private final Set<Long> probedStartIds = new HashSet<>();
  private boolean isProbing;
  private Optional<String> recentRefusal = Optional.empty();

  NodePeerPolicy(
      Environment environment,
      LocalIdentity identity,
      WitnessService witness,
      ControlPlane control,
      List<ServerAddress> configuredServers,
      BooleanSupplier isReady,
      Consumer<ProcessIdentity> peerListener) {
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
    if (remote.nodeId().equals(getLocalIdentity().nodeId()) && !remote.claim().starts().isEmpty()) {
      return Optional.of(
          new Refusal(
              Refusal.Kind.WRONG_NODE, "the process at " + address + " has this node's node.id"));
    }
    Optional<String> laterRun = findLaterRun(remote);
    Optional<String> conflict = laterRun.or(() -> witness.findLoss(remote));
    // A worker can outlive a restore of all servers, so it trusts only metadata that is current.
    if (control.getRole() == NodeRole.WORKER
        && !remote.claim().starts().isEmpty()
        && !(laterRun.isPresent() && control.isConnected())) {
      return conflict
          .filter(cause -> !isLossTolerated(remote))
          .map(
              cause ->
                  new Refusal(
                      Refusal.Kind.OTHER_HISTORY,
                      "server %s contradicts what this worker has seen, as when the servers are restored from older copies: %s"
                          .formatted(remote.nodeId(), cause)));
    }
    return conflict.map(
        cause ->
            new Refusal(
                Refusal.Kind.SUPERSEDED, "node " + remote.nodeId() + " is superseded: " + cause));
  }

  @Override
  public void onPeerAccepted(Peer address, ProcessIdentity remote) {
    if (!remote.claim().starts().isEmpty()) {
      contradictionNanosByServerId.remove(remote.nodeId());
    }
    witness.trackPeer(remote);
    peerListener.accept(remote);
  }

  @Override
  public void onPeerRefused(Peer address, ProcessIdentity remote, Refusal refusal) {
    if (refusal.kind() == Refusal.Kind.OTHER_HISTORY) {
      verifyContradiction(address, remote, refusal);
    }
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
        && !getMembership().isEstablished()
        && !address.isClient()
        && !isProbing) {
      isProbing = true;
      Futures.onCompletion(
          environment.getNetwork().probeAddress(address),
          (result, failure) -> isProbing = result != null && trySwitchCluster(result.membership()));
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

  /** Describes the run that the controller has registered in place of {@code process}, if any. */
  Optional<String> findLaterRun(ProcessIdentity process) {
    return control
        .findLaterRun(process.nodeId(), process.startId(), process.registeredIndex())
        .map(
            node ->
                "the cluster has since registered process %d at %s under its node.id"
                    .formatted(node.pid(), node.address()));
  }

  /**
   * After a restart, the metadata names the previous process for a while, and that process's last
   * frames can arrive after its successor's. They are refused, but are no evidence of a restore.
   */
  private void verifyContradiction(Peer address, ProcessIdentity server, Refusal refusal) {
    if (!isRegistered(server)) {
      recordContradiction(server.nodeId(), refusal);
    } else if (probedStartIds.add(server.startId())) {
      Futures.onCompletion(
          environment.getNetwork().probeAddress(address),
          (result, failure) -> {
            probedStartIds.remove(server.startId());
            // The successor's disk is checked in its own handshake.
            boolean hasSuccessor =
                result != null
                    && result.process().nodeId().equals(server.nodeId())
                    && result.process().startId() != server.startId();
            if (!hasSuccessor) {
              recordContradiction(server.nodeId(), refusal);
            }
          });
    }
  }

  private void recordContradiction(String serverId, Refusal refusal) {
    contradictionNanosByServerId.put(serverId, environment.getMainLoop().nowNanos());
    if (exceedsTolerance(serverId)) {
      // This worker's tasks would append to and trim the restored logs.
      environment.halt(
          new SupersededException(
              refusal.reason() + "; start this worker again", /* isRestartable= */ false));
    }
  }

  /** Audits repair a minority's lost writes, once another server has shown it to be registered. */
  private boolean isLossTolerated(ProcessIdentity server) {
    return isRegistered(server) && !exceedsTolerance(server.nodeId());
  }

  private boolean isRegistered(ProcessIdentity server) {
    return control
        .getClusterView()
        .findNode(server.nodeId())
        .filter(node -> node.startId() == server.startId())
        .isPresent();
  }

  /** Counts {@code serverId} and the other servers that have just contradicted this worker. */
  private boolean exceedsTolerance(String serverId) {
    long oldestNanos = environment.getMainLoop().nowNanos() - REFUSAL_LIFETIME_NANOS;
    long otherCount =
        contradictionNanosByServerId.entrySet().stream()
            .filter(entry -> !entry.getKey().equals(serverId) && entry.getValue() > oldestNanos)
            .count();
    ClusterView view = control.getClusterView();
    return otherCount + 1 > view.getStripeGroups().computeTolerance(view.getServers().size());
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
  private boolean trySwitchCluster(Membership other) {
    Membership own = getMembership();
    List<ServerAddress> ownServers =
        own.servers().isEmpty() ? List.of(identity.getLocalNode()) : own.servers();
    if (own.isEstablished()
        || !other.isEstablished()
        || own.clusterId() == other.clusterId()
        || !Set.copyOf(other.listAllServers()).containsAll(ownServers)) {
      return false;
    }
    identity.switchCluster(
        other,
        new SupersededException(
            "this node's cluster never had a job, and its servers belong to cluster "
                + other.clusterId(),
            /* isRestartable= */ true));
    return true;
  }
}
