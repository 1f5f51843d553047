package dev.gtflow.server.identity;

import dev.gtflow.control.raft.RaftStoreState;
import dev.gtflow.control.raft.Voter;
import dev.gtflow.protocol.cluster.Member;
import dev.gtflow.protocol.identity.DiskClaim;
import dev.gtflow.protocol.identity.Incarnations;
import dev.gtflow.protocol.identity.Membership;
import dev.gtflow.protocol.net.ServerAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Establishes whose a server's data directory is, before the server states an identity. */
final class DirectoryCheck {
  private DirectoryCheck() {}

  /**
   * Returns the directory's identity. Without an identity file, as after release 0.1.0, that is the
   * one of the Raft store.
   *
   * @throws IllegalStateException if any of the files is another server's
   */
  static StoredIdentity resolveIdentity(
      ServerAddress localNode,
      Optional<StoredIdentity> stored,
      RaftStoreState raft,
      Optional<WitnessFile.Version1> positionsFile) {
    stored.flatMap(StoredIdentity::owner).ifPresent(owner -> requireOwner(localNode, owner));
    raft.voter()
        .ifPresent(
            voter -> requireOwner(localNode, new ServerAddress(voter.nodeId(), voter.address())));
    positionsFile.ifPresent(
        file -> requireOwner(localNode, new ServerAddress(file.nodeId(), localNode.address())));
    if (stored.isEmpty()) {
      return raft.voter()
          .map(voter -> deriveIdentity(localNode, raft.clusterId(), voter, positionsFile))
          .orElse(StoredIdentity.EMPTY);
    }
    StoredIdentity identity = stored.get();
    if (raft.voter()
        .filter(voter -> voter.incarnation() == identity.claim().incarnations().voter())
        .isEmpty()) {
      // The store is unverified, and will be set aside.
      return identity;
    }
    if (identity.membership().clusterId() == 0) {
      // A bootstrap voter stopped between the first commit and the save of its identity. Calling
      // that
      // cluster established would keep it from yielding.
      return identity.withMembership(
          new Membership(raft.clusterId(), false, 0, List.of(), List.of()));
    }
    requireCluster("Raft store", raft.clusterId(), identity.membership().clusterId());
    return identity;
  }

  /** Throws if a store has a cluster id, and it is not the directory's. */
  static void requireCluster(String storeName, long storeClusterId, long clusterId) {
    if (storeClusterId != 0 && storeClusterId != clusterId) {
      throw new IllegalStateException(
          "the %s in the data directory belongs to cluster %d, but this server to cluster %d; mount this server's own volume, or use an empty directory"
              .formatted(storeName, storeClusterId, clusterId));
    }
  }

  private static StoredIdentity deriveIdentity(
      ServerAddress localNode,
      long clusterId,
      Voter voter,
      Optional<WitnessFile.Version1> positionsFile) {
    Member member = new Member(voter.nodeId(), voter.incarnation());
    boolean hasJournalIdentity =
        positionsFile.stream()
            .flatMap(file -> file.positions().stream())
            .anyMatch(position -> position.server().equals(member));
    List<ServerAddress> servers =
        positionsFile.stream()
            .flatMap(file -> Stream.concat(Stream.of(localNode), file.witnesses().peers().stream()))
            .toList();
    return new StoredIdentity(
        createMembership(clusterId, servers),
        Optional.of(localNode),
        DiskClaim.NONE.withIncarnations(
            new Incarnations(
                hasJournalIdentity ? voter.incarnation() : Incarnations.UNASSIGNED,
                voter.incarnation())));
  }

  /** Assumes that the cluster has had a job, which only makes it never yield to another. */
  private static Membership createMembership(long clusterId, List<ServerAddress> servers) {
    return clusterId == 0
        ? Membership.UNKNOWN
        : new Membership(clusterId, true, 0, servers, List.of());
  }

  private static void requireOwner(ServerAddress localNode, ServerAddress owner) {
    if (!owner.equals(localNode)) {
      throw new IllegalStateException(
          "the data directory belongs to server \"%s\" at %s, not to \"%s\" at %s; restore those settings, or use this server's own directory or an empty one"
              .formatted(owner.nodeId(), owner.address(), localNode.nodeId(), localNode.address()));
    }
  }
}
