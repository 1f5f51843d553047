package dev.gtflow.protocol.identity;

import dev.gtflow.protocol.net.Peer;
import java.util.Optional;

/**
 * What a process says about itself in a handshake, and again whenever it changes.
 *
 * @param address the address that the process is configured with
 * @param nodeId empty for a client
 * @param clusterId 0 until the process belongs to a cluster
 * @param isEstablished whether that cluster has ever had a job
 * @param historyId that of the process's metadata; 0 until it has any
 * @param registeredIndex a Raft index at which the metadata shows this run; 0 until one does
 */
public record ProcessIdentity(
    Peer address,
    String nodeId,
    long startId,
    long clusterId,
    boolean isEstablished,
    long historyId,
    long registeredIndex,
    DiskClaim claim) {
  /** Creates the identity of a client of the established cluster {@code clusterId}, or of none. */
  public static ProcessIdentity createAnonymous(Peer address, long clusterId) {
    return new ProcessIdentity(address, "", 0, clusterId, clusterId != 0, 0, 0, DiskClaim.NONE);
  }

  /** Returns why this process and {@code remote} are not of one cluster. */
  public Optional<Refusal> findClusterMismatch(ProcessIdentity remote) {
    boolean isForeign = clusterId != 0 && remote.clusterId != 0 && clusterId != remote.clusterId;
    // A bootstrap voter votes with an empty log, so it must not be mistaken for the server that it
    // replaces.
    if (isForeign
        || (isBootstrapping() && remote.isEstablished)
        || (remote.isBootstrapping() && isEstablished)) {
      return Optional.of(
          new Refusal(
              Refusal.Kind.FOREIGN_CLUSTER,
              remote.describeCluster() + ", but " + describeCluster()));
    }
    return Optional.empty();
  }

  /** Returns the refusal of this process for answering at another process's address. */
  public Refusal createWrongNodeRefusal(Peer dialedAddress) {
    return new Refusal(
        Refusal.Kind.WRONG_NODE,
        "node %s@%s answers at %s, where another node is expected"
            .formatted(nodeId, address, dialedAddress));
  }

  /** Returns whether this is a server that has verified its disk. */
  public boolean hasClaim() {
    return !claim.starts().isEmpty();
  }

  public boolean isRegisteredServer() {
    return registeredIndex != 0 && hasClaim();
  }

  private boolean isBootstrapping() {
    return clusterId == 0 && claim.incarnations().hasVoter();
  }

  private String describeCluster() {
    return (nodeId.isEmpty() ? "the client" : "node " + nodeId + "@" + address)
        + (clusterId == 0 ? " is bootstrapping a new cluster" : " belongs to cluster " + clusterId);
  }
}
