package dev.gtflow.control.metadata;

import dev.gtflow.protocol.cluster.NodeInfo;
import dev.gtflow.protocol.env.Environment;
import dev.gtflow.protocol.env.EventLoop;
import dev.gtflow.protocol.env.Network;
import dev.gtflow.protocol.metrics.Metrics;
import dev.gtflow.protocol.net.Peer;
import dev.gtflow.protocol.net.ServerAddress;
import dev.gtflow.protocol.rpc.Messenger;
import java.util.Collection;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * What every part of a node's control plane uses.
 *
 * @param seeds the configured servers
 * @param formatLevel the feature level of a cluster that this node founds
 */
public record ControlContext(
    Environment environment,
    Messenger messenger,
    Metrics metrics,
    Replica replica,
    Timeouts timeouts,
    List<ServerAddress> seeds,
    int formatLevel) {
  /** The label under which the controller counts stale epochs. */
  public static final String COMPONENT = "controller";

  public EventLoop getLoop() {
    return environment.getMainLoop();
  }

  /** Chooses at random, among connected peers if possible: mass dialling slows a large cluster. */
  public Peer choosePeer(Collection<Peer> peers, RandomGenerator random) {
    List<Peer> connected =
        peers.stream()
            .filter(
                peer ->
                    !peer.equals(messenger.getLocalPeer())
                        && messenger.getLastReceiveNanos(peer) != Network.NEVER)
            .toList();
    // A few connected peers may all be silently gone, or on this side of a partition.
    List<Peer> candidates =
        connected.isEmpty() || random.nextInt(2 + connected.size()) == 0
            ? List.copyOf(peers)
            : connected;
    return candidates.get(random.nextInt(candidates.size()));
  }

  /**
   * Returns whether two cluster identifiers differ. The handshake refuses other clusters, but a
   * bootstrap voter states its identifier there only a moment after it has learned it.
   */
  public static boolean isForeignCluster(long localId, long remoteId) {
    return localId != 0 && remoteId != 0 && localId != remoteId;
  }

  /** Returns the servers that the metadata shows as running, without this node. */
  public List<NodeInfo> listOtherRunningServers() {
    return replica.getServers().stream()
        .filter(server -> server.isRunning() && !server.id().equals(replica.getLocalNodeId()))
        .toList();
  }
}
